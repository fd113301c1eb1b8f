# A restart between finding and repairing a damaged map page lost its space

**Found by** an independent tester of the store (a model).

**How it showed.** On servers that were 98% full:
1. After a restart of the chain, the 203 blocks of the page were never repaired, if the page was newer than the last complete checkpoint.
2. If the server had left the chain meanwhile, it could not rejoin, and its whole replica was deleted without a replacement.

**Cause.** The store keeps the page's blocks for their repair.
1. Only a checkpoint recorded that. A replay released the blocks through the logged lost entries, like an overwrite.
2. The server counted that space as used, and the scheduler counted the same blocks as a new allocation.

**Fix.** A replayed lost entry keeps the space of each block that it replaces. A replica's status has the kept bytes, which the scheduler deducts. Logging the count would have needed a new entry type.
Keeping space for every lost entry was tried first, and let a repair of blocks that were copied as lost use the reserve.

**Cost.** A block that was overwritten after the checkpoint may count twice until the repair.

**Tests.** `DamagedPageThatIsNewerThanTheCheckpointKeepsItsSpaceAcrossARestart` and `test_restart_before_a_page_repair.py`.
