# A gateway polled for every volume that it had ever served

**Found by** an independent tester of the gateway (a model), on real processes.

**How it showed.** 25,000 deleted volumes of one daemon kept 2.3 cores busy. The export of a deleted volume stayed in the file for
ever.

**Cause.** Each record without a connection had a timer that read /proc, and an export ended only if the last spec lacked it.

**Fix.** One timer on each thread checks each process once. An export ends with its volume, without a timer. A deleted volume
leaves the cache, and the records of its running clients wait in encoded form until they open its name or exit.

**Options.** A pidfd for each process would save four reads a second for each process without a connection, and needs a second
implementation in the simulator.

**Cost.** None. The record of a deleted volume still stays while its process runs, because that keeps it from the next volume of
the name.

**Tests.** `ClientTableTest.ProcessIsLookedForOnceForAllOfItsVolumes`,
`GatewayTest.DeletedVolumeLeavesTheCacheAndStillBindsItsRunningClient`, `test_gateway_keeps_exports_of_deleted_volumes.py`.
