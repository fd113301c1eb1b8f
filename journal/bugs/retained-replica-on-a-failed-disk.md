# `status` said EIO for reads that waited for a failed disk

**Found by** an independent tester of the core (a model), by reading the code. A scripted test confirmed it.

**How it showed.** A block was damaged on both members, and the third copy's disk had failed. `status` reported it lost, while
its read waited without an end.

**Cause.** The scheduler counts a failed disk as destroyed. The volume's record retains its replica, since it may open again.

**Fix.** The report names that server as the one to start or remove, and does not call the block lost.

**Test.** `BlockIsNotLostWhileItsReadWaitsForAFailedDisk` in `sim/cluster/repair_test.cc`.
