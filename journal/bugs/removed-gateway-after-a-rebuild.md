# A removed gateway was reported again after a rebuild

**Found by** the author of [the earlier fix](gateway-lost-in-rebuild.md) (a model), who left an expected failure.

**How it showed.** After a loss of etcd's data, `status` reported a gateway as unreachable that the operator had removed, if a volume's owner had run there.

**Cause.** The rebuild records every gateway that has an owner. Only the lost store knew of the removal.

**Fix.** The cluster record lists the last 256 removed gateways that have not returned. The servers store that list with the set of the zone's servers. A rebuild takes the
entries on which the servers with the highest revision agree, and also erases those gateways from a restored store. The first version compared the restored store's revision
too, which its own commits had raised above that of the removal.

Releasing the gateway's owners at the removal was rejected: it needs every chain to work, and would let another client write beside a machine that still runs.

**Cost.** Up to 1.3 KiB in each commit and in each server's metadata. An earlier removal, or one from before format 4, is still forgotten, which only causes the warning.

**Tests.** `test_removed_gateway_stays_removed`, and `RebuildTest.RemovedGatewayIsExpectedOnlyIfItHasReturned`.
