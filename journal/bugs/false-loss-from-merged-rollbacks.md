# A merged rollback was taken for evidence of a loss

**Found by** two independent testers of the core (models), on real processes. A third showed the case of the unserved epoch.

**How it showed.** After eight restarts of a whole chain, one replaced server or one old disk returned. `volume show` printed `Data loss`, and the running guest got `EIO`. No write was lost.

**Cause.** One test answered two questions. Whether a replica may be used must err towards "no", so a merge takes the lower bounds of two rollbacks. The same answer
recorded a loss. The choice of the pair to merge also overlooked a former copy once it had a delete order. And a replica that had activated an epoch which a forced rebuild
missed counted as proof, although an epoch that one member has only prepared acknowledges nothing.

**Fix.** `find_proven_rollback` answers the second question, for the report and for preserving the replica. A merged rollback keeps its first and last part unchanged, and only those
are evidence. A rollback also names the epoch that its witnesses had prepared but not activated. `is_divergent` is unchanged, so servers of release 0.3.0 still agree with the leader on it.

A higher limit than eight was rejected, since a disk can be of any age. A plain "is merged" flag was rejected because the oldest replica, which is the likeliest to return, has exact evidence.

**Cost.** About 40 bytes for each merged rollback. A real loss goes unreported if its only witness returns after its rollback was merged from both sides, which needs a disk that
the record does not name. A rollback that release 0.3.0 has merged has no ends, and needed [another rule](rollbacks-merged-by-0.3.0.md).

**Tests.** `MergedRollbacksProveOnlyRealLosses`, `OldDiskFromBetweenMergedRollbacksCausesNoLoss`, `EpochThatOnlyAMissedServerHasActivatedCausesNoLoss`,
`test_false_loss_from_unused_epoch.py`, `test_false_loss_from_replaced_server.py` and `test_old_disk_after_many_restarts_stops_guests.py`.
