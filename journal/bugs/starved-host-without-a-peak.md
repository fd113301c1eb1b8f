# A starved host was taken for a slow server

**Found by** the simulator. All five tests of `starvation_test.cc` failed after unrelated changes had altered their random sequence.

**How it showed.** Six to eight seconds after a host had begun to starve, its three servers were found slow and left their chains.

**Cause.** A host counted as starved while the peak of its heartbeat delays was three times the zone's median peak. Both are extremes of a few heavy-tailed
samples. The host's peak decayed to 108 ms while the median rose to 41 ms, although each of its heartbeats was late, and the first such moment ended its protection.

**Fix.** A host also counts as starved if the median of its last 15 heartbeat delays is three times the zone's.

**Option that lost.** Keeping the protection for 7 s after the last high peak. It passed the five tests, but with one of the first few other seeds a throttled disk then stayed in its chains
for the whole fault, presumably because healthy hosts have such peaks too.

**Cost.** A median of 15 values for each heartbeat, and one more over the servers in each check.

**Test.** `FirstVerdictTest.HostWhoseHeartbeatsAreAllLateIsStarvedWithoutAHighPeak`, and the five tests.
