# One guest's trims of 512 bytes failed three stores for good

**Found by** an independent tester of the store's limits (a model).

**How it showed.** A guest trimmed single sectors of unwritten blocks above a snapshot. After 550,000 of them on servers of 4 MiB, every store of the chain
failed with "block map area is full, and so is the data area", and failed again at each start.

**Cause.** The gateway sends such a trim as a write of zeroes. For a hole the head appended a record without data, which is a tombstone, and only the path of
whole-block trims asked for map space. The store then treated a full map as fatal, although nothing on the disk was damaged.

**Fix.**
- The block already reads as zeroes, so the record now has no range. `try_append_trim` is the only source of tombstones. Passing these trims through the
  same check was the other option, but a trim that changes nothing should not get `ENOSPC`.
- A store without a page location no longer fails. It keeps the entries in its overlays, refuses all trims and copies, and counts as full. Removing a map or merging a layer needed a
  page write, so in this state their pages are freed directly, and the next checkpoint makes them available.

**Considered and not built.** Compacting the redundant tombstones at the start would make such a store writable without a deletion. It needs lookups in
the lower layers, and changes what the list of changed blocks reports.

**Cost.** None for a write. A store that 0.3.0 has filled is read-only until the volume is reverted, deleted or moved, or has no snapshots left.
 A store with over 16 GiB of capacity that 0.3.0 has filled with over 4 million pages may still exceed its checkpoint slot; that takes about 500 million trims.

**Tests.** `TrimWithinAHoleAddsNoTombstone`, `ExhaustedStoreTest`, `ExhaustedLayerTest` and `test_sub_block_trims_destroy_stores.py`, one case of which fills the stores with 0.3.0.
