# A replica that was backfilled from a discarded state passed as merely behind

**Found by** an independent tester (a model), by reading the code. A scripted simulator test then showed a read of older data.

**How it showed.** A former member at the gap limit was backfilled while it was retained. The source had overwritten one of the missing blocks, and so omitted it. Then an operator confirmed
an old disk from before that overwrite. The former member rejoined without a gap there, and served the version before the one that the volume still had.

**Cause.** A replica covers a write that has been overwritten, because it will get the overwrite. Only its commit index was compared with a rollback, and its coverage reached further. A partial member
upstream of its source has the same state for a moment.

**Fix.** A block reply carries the source's position, which the replica stores with its cursor until its next activation. If a rollback has discarded that position, the replica is no source of a repair, and is emptied when it joins
beside a full member.

| Option | Why not |
|---|---|
| Close a gap only once the replica has committed the source's index | A retained replica commits nothing, and could never leave the gap limit |
| Count it as divergent everywhere | A salvage could then not merge it, although it may hold most of the data. And it would report a loss that the operator has accepted |

**The first version** kept one position, with the lowest epoch and the highest index of all sources. A simulator seed backfilled a replica from both sides of a harmless rollback, and it was
emptied needlessly. It now keeps one for each epoch.

**Cost.** About 15 bytes in each block reply. Without a full member, such a replica joins as it is, and the block reads as older data, as any lost one does then. A source of release 0.3.0 sends no position.

**Tests.** `RollbackTest.ReplicaThatWasBackfilledFromADiscardedStateIsCopiedAnew` and `SourcePositionTest`.
