# Overwrites above a snapshot were missing from the space forecast

**Found by** an independent tester of the store's limits (a model).

**How it showed.** Ten written volumes with a snapshot were overwritten. Their three servers filled to 100% beside six empty ones, and writes waited for a whole copy.

**Cause.** The forecast capped a replica's growth at its size minus its used bytes, which is zero for a written volume.

**Fix.** `Volume::get_max_bytes` adds the bytes of the replica's snapshots, which every status already had.

**Cost.** None.

**Tests.** `OverwritesAboveASnapshotCountAsGrowth` and `MoveStartsInTimeWhileOverwritesAboveASnapshotFillAServer`. The tester's case on real processes passed twice, but needs an idle machine.
