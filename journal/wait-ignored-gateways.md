# `status --wait` succeeded while a gateway's guests waited

**Found by** an independent tester of the tools (a model).

**How it showed.** The manual's restart and key rotation loops went on from host to host although no gateway returned.

**Cause.** The wait considered only volumes and the config service.

**Fix.** It also waits for every unreachable gateway that `--ignore` does not name. We first exempted gateways without
guests, but the leader knows only of guests that were active, and forgets them in an election.

**Tests.** `test_status_waits_for_a_gateway_with_guests`.
