# The leader's notes about a log did not follow it backwards

**Found by** independent testers of the known leads (models), on real processes.

**How it showed.** A flattened clone that was salvaged from an earlier copy gave `EIO` for every inherited block, although its parent existed. And a deleted parent kept the data after its last snapshot if its chain changed during the deletion.

**Cause.** `is_released` was set once the table needed no parent, and `has_reverted` once the revert was planned. Only the log can lose records, and nothing reset either.

**Fix.** A rollback clears `is_released` if its source's table needs the parent, in the commit of its activation. Waiting for the next summary was rejected, because a guest that starts right after the
salvage would get `EIO`. If the snapshot has been freed meanwhile, `volume show` reports the lost parent. The summary now has the live layer's size, and the cleanup runs while a hidden volume has any.

**The first version** took a restored store's list of snapshots for current, and reported a parent as lost that was only newer than the list (`test_false_parent_loss_after_restore.py`).
After a rebuild, only a list with a later snapshot counts.

**Cost.** None in normal use. A clone that release 0.3.0 has already salvaged in this way is not repaired.

**Tests.** `CloneThatLosesItsFlatteningReadsItsParentAgain`, `test_salvaged_clone_loses_its_parent.py` and `test_deleted_parent_keeps_live_layer.py`.
