# One late crash leaves a power loss's chain changes to the leader

**Found by** the [full zone](../reports/full-zone-with-snapshots.md), in which 402 servers lost power within 1.2 s.

**How it showed.** The median stall of the volumes with a reachable copy was 4.4 s, and its p99 6.5 s. In the cut they were 1.5 and 2.2 s.

**Cause.** The leader opens an exclusion once no server has crashed for 50 ms, and closed it when a participant crashed. Here 395 connections closed, and the leader opened the exclusion 230 ms after the last of them.
30 ms later the first server of a starved machine followed. The leader then changed about 46,000 chains itself, at 7,000 a second with a saturated thread. A second exclusion cannot open while the first exists, which it did for 5.3 s.
Its closure waited for one more crashed server, which the leader declared unreachable only by its timeout.

**Wrong guess.** The first test had only the late crash, and passed without a fix: a small zone closes the exclusion within 50 ms, and then opens a second that names every server. The test therefore has a hung participant too.

**Fix.** A failed participant closes the exclusion early only if the excluded replicas are at most eight times those of all failed participants, plus 8,192, which the leader changes in about a second. Smaller faults behave as before.
A longer quiet interval was rejected, because it delays every mass crash, and a large zone has stragglers beyond any interval.

No safety rule changes: `spec/exclusion.pml` lets a closure happen at any time, and so does not depend on an early one. The seeded simulator's zones are too small to reach the new case, so 1,200 seeds ran with a build that never closes early, and passed.

**Effect,** on 120 servers with 36,000 volumes on separate machines. 48 servers crash and one hangs, and two more crash 170 and 320 ms later. Two runs each:

| | Before | After |
|---|---|---|
| 35,600 writes/s on all volumes alike: median stall, s | 1.34; 1.37 | 0.54; 0.61 |
| Its p99, s | 2.7; 3.4 | 2.5; 1.9 |
| Write p99 of the volumes with a reachable copy in the next 9 s, s | 1.8; 1.8 | 1.2; 1.1 |
| 21,600 skewed writes/s: median stall, s | 0.32; 0.48 | 0.39; 0.30 |
| Its p99, s | 1.1; 2.7 | **11.6**; 1.2 |

The lighter load stalls too few chains for the leader to fall behind, and shows no gain. In the run with 11.6 s, 15 servers had been evicted in the 7 s before the crash, so 214 more volumes had no reachable copy.
In the first uniform run without the fix, six of the servers crashed 5 s late, and in the second skewed one both late crashes preceded the exclusion. The full zone was not run again.

**Cost.** A chain that has an excluded member and a late one, or a late temporary member, waits for the regular closure, about one failure timeout after the notice.

**What remains.**

- If over an eighth as many replicas fail late, the leader still changes every chain.
- The server that timed out had refused a connection of the leader's bulk lane after 1 s. Only a closed heartbeat connection counts as a crash. Why the leader got no reset on that one was not traced.
- The full zone opened two further exclusions 15 s later without a further crash, and the smaller one opened one while the servers returned. Any change of a crashed server's state counts as a crash again. No harm was seen.

**Tests.** `LateCrashTest` in `sim/capacity/late_crash_test.cc`. Without the fix, the survivors change no chain in its first test.
