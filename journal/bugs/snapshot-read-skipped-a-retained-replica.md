# A snapshot's block read as EIO although a retained replica had it

**Found by** the simulator: seed 41079766 on commit `f81a96cb`.

**How it showed.** A read of a snapshot failed with `EIO`. A reachable former member had the block intact.

**Cause.** A repair for a guest skips a retained replica that a granted repair has already asked for the block. That test ignored the layer.
The block was lost in a later layer, and the replica had been asked only for that version. The only full member then found the snapshot's version damaged too, and asked nobody who had it.
Recording the new damage cleared the list of asked replicas, so only the first read failed.

**Fix.** The repair decides after it has recorded the damage: the block is lost only if every retained replica still counts as asked. Otherwise the gateway repeats the read, which asks them.
That also covers any other event that clears the list during the repair. A test of the layer at the start would not.

**Cost.** One more attempt of such a read.

**Test.** `DamageReportTest.SnapshotBlockIsFetchedFromAHolderThatLacksItsLaterVersion`. Its first draft passed without the fix: it read the block's version before the head had committed it, and so damaged nothing.
