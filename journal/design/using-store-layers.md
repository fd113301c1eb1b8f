# What the code above the store must do to use its layers

`store/store.h` is the contract, and [store-layers.md](store-layers.md) has the reasons. `store/layer_crash_test.cc` is a small working
member: it commits, skips, backfills and repairs by layer. `chain/snapshot_table.h` is the table, which nothing uses yet.

Every default describes a volume without snapshots. If a caller is overlooked, `scan` and `install` fail with `kFailedPrecondition` once a
snapshot exists, and return no wrong data. A reader that ignores `unwritten_blocks` does return wrong zeroes for a clone.

## The log

| Step | Rule |
|---|---|
| Record | A change of the table is a record with `block_count=0`. A creation carries its `SnapshotChange` as one payload block, so it needs credit for one block, and `take_record` must accept that shape. A deletion or revert must need no space: put its id and table index into the tag |
| Commit | Apply it to the `SnapshotTable`, and call `commit_layout` with `make_layout()` and `encode()` instead of `commit`. Never pass that index with a plain `commit` first; the store aborts. A change that the table refuses needs only `commit` |
| Restart | Decode `RecoveredReplica::table`. Subtract `layout.discarded_versions` from the gaps, which are stored separately |
| `skip_to` | Send the table in `LogReply`. It is a peer's input: run `SnapshotTable::decode` and `validate_layout_change`, and refuse the Prepare on an error. Check `count_free_slots` for its new snapshots before, since `commit_layout` cannot fail |
| A new clone | `commit_layout` at index 0 with `SnapshotTable(true)`, before the first record. A parent cannot be added later |
| Creation | The head needs a free slot on every member, and refuses below 8% free space. The store checks neither |
| Revert | Remove the discarded versions from the gaps and the backfill cursor, and the damage of their layers. Uncommitted, it overlaps every read |
| Forgetting a revert | Only when no replica remains that holds the discarded writes without knowing of the revert, retained ones included. Otherwise those must count as divergent: the store would keep or serve such writes. One `commit_layout` must not pass both a revert and its forgetting |
| `mark_complete` | As before. It covers all layers |

## Backfill

1. Choose one layer that has gaps, and request only its versions. A cursor stays valid when layers merge.
2. Send `layer_versions = layout.get_layer_versions(v)` and `layout_index = layout.index`, computed anew for each request, also for a
   continuation. The source copies both into `ScanRequest`.
3. The source's store refuses if its layout is newer. That is no fault of the source: ask again after the next commit.
4. Lower the version bounds as today, and install with the two values **of the request**. If the install fails with
   `kFailedPrecondition`, fetch again at the same cursor.

`TombstoneFetcher` needs the same, layer by layer. A merged tombstone must never be lowered into another layer; the store refuses it.

## Damage, repair and scrub

- Keep damaged blocks by layer, under any version of it, and join the sets when layers merge. `handle_map_damage` and
  `ReadResult::damaged_versions` give such a version.
- A commit clears damage only in the open layer. Today it clears all.
- Repair with the same two fields. Where the source has no entry, send a tombstone with version 0, which lets the lower layers show.
- A damaged page of a sparse layer loses a wide range in all later views, so `BlockRepairer`'s single blocks will not do for it.
  A backfill would copy that range as lost over the destination's intact older blocks, so prefer any other source to such an extent.
- A merge waits for its layer's repair, and keeps a slot and the deleted snapshot's blocks meanwhile. `LayerUsage::is_merging` shows it.
- Pass the total of all layers to `set_damaged_block_count`. Scrub each of `layout.list_views()` with a scan of its own.

## Reads

| Need | Call |
|---|---|
| Live volume or snapshot | `read` and `find_allocated` with `kLiveView` or the snapshot's index. `kNotFound` means that it is deleted. A read that has passed its lookup returns the snapshot's data even so |
| Clone | Read `unwritten_blocks` from the parent if `SnapshotTable::has_parent(view)`, and otherwise leave them zero. The store reports them for all views until no view has a parent. `blocks` may be empty |
| What a flatten must fill | The complement of `find_changes(kVersionRange)` |
| Backup | `find_changes({older + 1, newer + 1})` on a full member. It includes trims and lost blocks. From version 1 it omits the parent's blocks |
| Is a write an overwrite? | `scan` of the open layer alone. A new snapshot invalidates earlier answers |

## Space

- `get_used_blocks` includes the snapshots. `get_layer_usage` gives the blocks that each layer holds, which is not what deleting its
  snapshot would free: that is the part which the next layer has overwritten.
- `ReplicaLog::is_map_full` ignores a full replica. With snapshots or a parent its tombstones can grow too, so the head must refuse
  trims while any member lacks `has_map_space`. Deletions and reverts must still pass, since they end that state.
- Placement must count snapshots against `max_replica_count`.
- After a restart, reads through many layers are slow until the index is rebuilt. That needs one read of each page above the base maps.
