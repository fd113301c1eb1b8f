# A removed gateway kept its volumes unhealthy

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After `gateway remove`, `status` was OK, but `volume list --unhealthy` still reported `gateway_unreachable` for each volume whose last owner had run there.

**Cause.** The status looked only at the gateways with a record, and the volume's health at any gateway that had been silent.

**Fix.** `GatewayRegistry::find_outage`, which both ask, knows no outage of a gateway without a record.

**Test.** `test_removed_gateway_keeps_volume_unhealthy.py`.
