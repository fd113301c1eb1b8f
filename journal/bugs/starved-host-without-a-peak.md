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

**Still open.** Of the seeds 1 to 40, eight failed at least one of the five tests before this and the two related fixes ([a late status](full-member-with-a-late-status.md),
[a lag from before a return](lag-from-before-a-return.md)), and four do now. Each has a timeout of a starved host:

| Seeds | Tests | When |
|---|---|---|
| 6, 29 | All five | Within 1.5 s of the first starvation, before the zone has measured any overload. Nothing tells that from a failure |
| 3 | `HealOfAMassCutEnds` | 0.7 s after the verdict on the cut, while a fault counts as spreading and gets the short timeout |
| 12 | The same | 6 s after that verdict, unconfirmed. The cause was not traced |
