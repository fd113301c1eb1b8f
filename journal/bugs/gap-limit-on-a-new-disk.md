# A new copy went again and again to a server that refused it

**Found by** the simulator: seed 3419866 at `fd84577`, with a limit of one gap.

**How it showed.** A volume stayed at one copy, and each attempt at a new one failed on the same server.

**Cause.** The record named a replica on that server's former disk, and an abandoned change had left one at the gap limit on its new
disk. Placement skipped the test of that limit for a destroyed replica.

**Fix.** The test applies in both cases.

**Cost.** None known.

**Test.** `NewCopyAvoidsAnUnrecordedReplicaAtTheGapLimitOnAReplacedDisk` in `src/recovery/planner_test.cc`.
