# A deleted volume reappeared after a rebuild

**Found by** code review, and shown on real processes by an independent tester of the metadata (a model).

**How it showed.** One member missed a deletion, 256 other volumes were deleted, and the store was lost. The rebuild
restored the volume from that member and healed it.

**Cause.** A server remembers 256 deletions, in a metadata slot of 4 KiB.

**Fix.** The leader marks the deletions that another server has missed, and each server keeps 128 of those apart from the
rest. One `delete --count` could exceed that, so it keeps up to 2,048 until the leader says that the zone has no delete order left. A tester showed that
none is marked before the leader has noticed a failure, so up to 1,024 others are kept as long. Beyond these bounds the volume is listed again, but if at least half of its members have their disks and no replica, it
serves nothing, and `catena status` asks the operator to delete or confirm it. An unbounded list would need a new disk format.
Deleting by that inference was rejected, because [it has destroyed live volumes](rebuild-deleted-moved-volume.md).

**Cost.** Up to 1 KiB of the metadata slot, and 22 KiB while a server is away.

A deletion that reached none of the volume's servers existed only in the lost store. Three other servers now record it among the missed ones
(`RebuildTest.VolumeThatWasDeletedWhileAllItsServersWereDownStaysDeleted`).

**Later.** A removed server may return when these lists have forgotten the deletion, which [ranges of ids](deleted-volume-on-a-removed-server.md) now cover. A deletion while no server is reachable is still lost with etcd
(`KnownIssueVolumeThatWasDeletedWhileNoServerRanIsListedAgain`).

**Tests.** `tests/system/metadata/test_rebuild_restores_deleted_volume.py` and
`RebuildTest.LaterDeletionsDoNotDisplaceOneThatAServerHasMissed`.
