# A rebuild without --force continued from a former member

**Found by** an independent tester of the metadata (a model), on real processes.

**How it showed.** A volume had moved, and one former member still had its replica. The store was lost while the current
members were down. The rebuild succeeded, the volume continued from the old replica, and the current ones were deleted.

**Cause.** An empty store expected only the servers that the reported chains named.

**Fix.** The leader sends each server the set of the zone's servers, which it stores and reports to a rebuild. The rebuild
waits for the latest set. After a forced rebuild, a member with its disk and no replica suggests that the volume has
moved, so its chain does not change until the missed servers return or are removed, or an operator confirms it.

**Cost.** A rebuild of an empty store needs `--force` whenever a server is down. The set takes up to 800 bytes of a server's
metadata; beyond about 400 gaps in the node numbers it names extra servers, which can only cause a refusal. Servers of 0.2.0
store no set, so the protection starts with their upgrade.

**Tests.** `tests/system/metadata/test_unforced_rebuild_adopts_stale_replica.py` and
`RebuildTest.FormerMemberDoesNotContinueAVolumeWhileServersAreMissing`.
