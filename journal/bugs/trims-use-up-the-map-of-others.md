# One volume's trims stopped other tenants' trims and every catch-up

**Found by** independent testers of the system's limits (models).

**How it showed.** Once a clone or a volume with a snapshot had trimmed to the limit, other volumes got `ENOSPC` for trims, a replica that had missed one write
never caught up, and one block that was lost on every copy stopped all writes and `snapshot delete`.

**Cause.** One store-wide counter and one limit served three purposes: guests' trims, the copies of recovery, and all records of a partial or damaged replica.

**Fix.** `Store::has_map_space` takes the demand.
- A replica's pages are compared with the allowance for all of its data, not each map's with its own. So each volume has about four entries for each block
  of its data that no other volume can take.
- Beyond that, trims share half of the pool, and one replica may take half of what is left of it. Recovery may use the whole pool.
- A replica whose trims are limited at the head takes every record, and every copied batch without tombstones.

**Options.** A fixed share for each slot would be under one page on small stores. A share for each tenant needs the store to know tenants. With the dynamic limit,
a tenant still needs about 2.5 ln(pages) clones on one server, some 35 at 1 TiB, to take all of the trims' half; the other volumes then keep only the share of their data.

**A regression.** At first a copy too could take only two thirds of the pool. An independent tester of the fix (a model) showed that a volume which 0.3.0 had let
take more then never regained its third copy. `RecoveryCopiesAsManyTombstonesAsAnEarlierVersionHasAdmitted` covers it.

**A gap.** Another tester (a model) wrote data, trimmed within its share, freed the data, and repeated that until the pool was overdrawn. The share of the data now ends at 5/8 of
the pool (`TombstonesThatOutliveTheirDataLeaveSpaceToRecovery`). Open: on a large store, freeing the data of a third of the server at once can still overdraw it, after hundreds of millions
of trims.

**Cost.** One volume's trims get a sixth of the earlier limit: 18,000 instead of 110,000 on a server of 8 MiB, and about 70 million at 1 TiB, plus the share of its data. A volume with a
large lost range can get `ENOSPC` for trims until the repair, where its replica used to leave the chain. A commit message costs one more virtual call.

**Tests.** `TrimsOfOneReplicaLeaveAShareToOthersAndToRecovery`, `DataEntitlesItsReplicaToTombstonesThatOthersCannotTake`, `MemberCatchesUpAfterTrimsHaveUsedTheirShare`,
`test_trimmed_volume_never_heals.py` and `test_trims_of_one_clone_block_other_volumes.py`.
