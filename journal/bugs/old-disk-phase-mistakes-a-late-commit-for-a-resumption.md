# The simulator's phase of old disks takes a late commit for a resumption

**Found by** the simulator: seed 61064007 on commit `7c1e1691`, and on `f81a96cb`. The check is wrong, and is not yet changed.

**How it showed.** "liveness after old disks: ... every member has lost its disk or runs on an old one".

**Cause.** The head had just ended a move, 0.1 s before the power loss. The phase read the earlier record, with four members, and gave all of them old or blank disks. The move's epoch was committed only after that.
`restore_cluster` takes any new epoch as proof that the volume has resumed, so it did not restore the original disks. The product rightly waited for them.

**Proposed fix, not tried.** The phase should compare with the last epoch that was activated before the power loss, which the invariant monitor knows.

**Test.** None.
