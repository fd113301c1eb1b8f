# A deleted volume's replica leaked after a rebuild

**Found by** an independent tester of the metadata (a model), on real processes.

**How it showed.** A volume from before a rebuild was deleted while one member was removed. When that server was readmitted,
its replica stayed, and `catena status` was critical and asked for another rebuild.

**Cause.** Every unknown replica with an id from before the rebuild counted as one that the rebuild had missed.

**Fix.** Erasing such a volume records its id as [tracked](rebuild-deleted-moved-volume.md), at the cost of one small record.

**Tests.** `tests/system/metadata/test_deleted_replica_after_rebuild.py` and
`RebuildTest.ReplicaOfAVolumeThatWasDeletedAfterARebuildIsReclaimed`.
