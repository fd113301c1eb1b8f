# A lost page of a deleted snapshot hid what lay below it

**Found by** two independent testers of the store (models).

**How it showed.** Both cases need a damaged map page above a snapshot, which is then deleted.
1. A block that only this replica held intact, below that page, read as EIO for good.
2. With a second damaged page below the snapshot, a server at 97% never repaired either.

**Cause.** In a merging layer the upper page's lost entry hides the lower map.
1. A repair learned the version of the block's last write, and only lowered the lost entry to it.
2. Every restored block was charged to the map of the visible lost entry, so the space that the lower page had left for its repair could not be spent.

**Fix.**
1. If a lower map of the layer has exactly that version, the repair puts a hole into the lost entry. Exposing the lower map whenever the bound is below the upper map's
   first version would be wrong: the lost entry may have made a backfill skip a newer block of the lower one.
2. The repair space of a layer's maps is pooled.

**Cost.** One more lookup for each lost entry that survives a repair.

**Tests.** `RepairExposesAnIntactBlockBelowALostPageOfADeletedSnapshot`, `RepairOfAMergingLayerUsesTheSpaceOfEachDamagedPage`,
`test_snapshot_deletion_loses_intact_block.py` and `test_merged_layer_is_never_repaired.py`.
