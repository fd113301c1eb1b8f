# A discard after a restart tore an acknowledged group

**Found by** code review, and shown by an independent tester of the store (a model) with a disk that loses power.

**How it showed.** One log group held a write of one volume, and a write and the removal of another. After a power loss, the store discarded the removed volume's
blocks before its first new group was durable. After a second power loss, recovery found zeroes there, took the group for torn, and dropped the acknowledged write.

**Cause.** The allocator was built from the recovered state, in which those blocks are free. While the store runs, a released block waits for a confirmation.

**Fix.** The blocks of every recovered group that is not confirmed or not settled get a reference, which goes through the same `ReleaseQueue`. That also keeps
map pages off them, which a replay of inline blocks would overwrite, and replaces the special case for the superblock's backup.
Delaying the discarder until the start has ended would have fixed only one user, and delaying the pages too can deadlock a store whose log is full.

**Cost.** None.

**Tests.** `SparesTheReleasedBlocksOfAGroupUntilItIsConfirmed`. The tester's case needs root and FUSE, and passed once with the fix.
