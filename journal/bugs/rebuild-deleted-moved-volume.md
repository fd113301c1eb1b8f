# A second rebuild deleted a volume that had moved

**Found by** an independent tester of the metadata (a model), on real processes.

**How it showed.** etcd was restored from a backup. A volume had since moved to three servers that were down
during the rebuild. Its VM got EIO at once. When the servers returned, `catena status` asked for a second rebuild,
which deleted every replica.

**Cause.** The old members had their disks and no replica, which the rebuild took for a deletion. It put the id on
the list of purged ids, and the second rebuild took that list as proof. Three other places inferred a deletion too:
from the members that a stalled gateway knew, from an empty replica of an unknown volume, and from a backup taken
between two commits, whose `last_volume_id` covered records that were still queued.

**Fix.** A missing record proves a deletion only for a *tracked* id: one that this store has assigned, or whose volume
this store or a server has deleted (`src/config/volume_ids.h`). A rebuild drops the record of a volume without
replicas and leaves the id untracked, so a later rebuild can
still adopt the volume. The list that 0.2.0 wrote is ignored, the gateway's members are no evidence, and a commit covers no
id whose record is queued.

The first version (`eac1109`) kept such a record while any server was missing. An independent tester (a model) showed that
deleted volumes then came back as unavailable ones.

**Cost.** A gateway that missed a deletion, which the store and all servers have then forgotten, holds the volume's I/O
instead of failing it after 10 s. The store gains one small record per leadership that creates a volume, and one per deleted
volume that only a rebuild had brought in.

**Tests.** `tests/system/metadata/test_rebuild_deletes_moved_volume.py`, `sim/cluster/rebuild_test.cc`,
`VolumeIdsTest` and `CommitterTest.NoCommitCoversTheIdOfAVolumeWhoseRecordIsStillQueued`.
