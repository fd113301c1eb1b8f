# A detached volume could not be deleted while its host was down

**Found by** an independent tester of OpenStack and NVMe (a model), with real Cinder services.

**How it showed.** Each deletion took 30 s and returned the volume to `available`.

**Cause.** The guard knew that the silent gateway had had a client, but not that this was an export which had since been deleted.

**Fix.** From format 4 on, the record of an open names an export. A replica reports the gateways whose current clients are all
exports, and the guard passes them once the volume has none.

**A regression,** found by an independent tester (a model): the replica's report also overrode the gateway's own, which had an outdated NBD reader,
and the volume was deleted under it. A gateway now says itself whether all its clients are exports (`test_deletion_misses_reader_beside_export.py`).

**Options.** The driver could force the deletion, but it cannot know of an NBD client on the silent host.

**Cost.** An export that was opened before format 4 counts as a client as
before.

**Tests.** `test_detached_volume_of_dead_host_is_not_deleted.py`,
`OwnerTableTest.StatusNamesTheGatewaysThatHaveOnlyExportsAsClients`.
