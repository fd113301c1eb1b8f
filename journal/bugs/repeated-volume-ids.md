# An empty store assigned the id of an existing volume

**Found by** an independent tester of the metadata (a model), on real processes.

**How it showed.** The config hosts and four storage servers were reinstalled while the other servers were off.
`catena status` was OK, and a new volume got the id of an old one. After the rebuild its VM read and overwrote
another tenant's data, and its own volume was lost.

**Cause.** Ids came from a counter in the store, and blank servers counted as proof that the store was current.

**Fix.** Each leadership starts a range of ids at the Unix time times 2^20, as a rebuild already did. If the clock is behind
the store, it skips a random distance instead. Tenant ids come from the clock too. Servers without their disks no longer
outvote the missing ones when a leader checks its store.

Fully random ids were rejected: the rebuild decides by the order of ids which volume keeps a reused name, and ranges
make the record of deletions small.

**Cost.** The ids of new volumes have 16 digits. Two stores could still repeat an id if a clock were set back into the
same few milliseconds in which the lost store began a range.

**Tests.** `tests/system/metadata/test_empty_store_reuses_volume_ids.py`, `VolumeIdsTest` and
`RebuildTest.BlankServersDoNotConfirmARestoredStore`.
