# A repair took a discarded write from a replica that was being emptied

**Found by** an independent tester of replication (a model), by reading the code. A scripted test confirmed it.

**How it showed.** After a rollback, the read of a damaged block returned a write that the rollback had discarded.

**Cause.** The source tested for divergence only after its scan. A slow scan outlasted the replica's rejoin, which empties it,
so the old blocks were sent in the name of the new replica.

**Fix.** It tests before the scan too.

**Test.** `DivergentReplicaThatIsEmptiedDuringItsScanRepairsNothing` in `src/storage/storage_server_test.cc`.
