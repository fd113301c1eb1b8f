# After a rebuild, a server that was down counted as blank

**Found by** an independent tester of the metadata (a model), on real processes.

**How it showed.** After the rebuild of an empty store, an outdated lone member was accepted, or `volume salvage` did not
refuse, although two intact servers were only down. They were emptied when they returned.

**Cause.** The store had no disk id for them, and 0 differs from the id in the volume's record, which meant "replaced".

**Fix.** An unknown disk is neither blank nor lost (`b3a7c52`). A rebuild also clears the disk id of each server that it
misses, since a restored store may name a disk from before a replacement.

**Cost.** Such a volume waits until the servers return or are removed.

**Tests.** `tests/system/metadata/test_rebuild_missing_servers_count_as_blank.py` and
`RebuildTest.SalvageWaitsForRetainedReplicasOnMissingServers`.
