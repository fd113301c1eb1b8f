# A refused rebuild stopped a working zone

**Found by** an independent tester of the metadata (a model), on real processes.

**How it showed.** `catena status` asked for a second rebuild, which was refused because a server was down. No chain changed
and no volume could be created afterwards.

**Cause.** The leader marked the store as rolled back before it collected the reports.

**Fix.** An active leader collects them first, and marks the store only once the rebuild cannot be refused. It has no cost.

**Tests.** `tests/system/metadata/test_failed_rebuild_stops_zone.py` and `RebuildTest.RefusedRebuildLeavesTheZoneWorking`.
