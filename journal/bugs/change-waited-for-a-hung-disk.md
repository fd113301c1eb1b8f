# A volume that was being moved waited for a hung disk

**Found by** the capacity simulator: in a starved zone, 5 of 40 seeds of `hung-disk` had a request of 10 to 19 s, although the verdict came after 4 s.

**Cause.** Starvation was incidental: it makes load relief move the busiest volume. A running change ended only if a participant became *unreachable*, and a server with a hung disk is merely slow for 20 s. So the leader
waited for the head's timeout, took the change over with the same members, and waited again. Both timeouts grow with the zone's noise. In a quiet zone a drain had the same effect, for 5 to 8 s.

**Fix.** The leader abandons the change of a stalled volume if it depends on a slow server that a new plan would omit.

**Result,** simulated with 40 seeds: the 19 s of seed 13 are now 4.7 s. The longest are 7.8, 8.2 and 9.1 s, and the others 3.9 to 6.2 s, which is the time of the verdict in such a zone.

**Cost.** A move starts again if a participant becomes slow during its change. A mass fault has no slow verdicts, so nothing changes there.

**Test.** `CapacityTest.MoveOfAVolumeDoesNotWaitForAHungDisk`.
