# `status --wait` succeeded while a gateway's guests waited

**Found by** an independent tester of the tools (a model).

**How it showed.** The manual's restart and key rotation loops went on from host to host although no gateway returned.

**Cause.** The wait considered only volumes and the config service.

**Fix.** It also waits for every unreachable gateway that `--ignore` does not name. We first exempted gateways without
guests, but the leader knows only of guests that were active, and forgets them in an election. A second tester (a model) then showed that the
wait ended after 3 healthy seconds, while a gateway counts as unreachable only after 5 s. It now needs 6 s.

**Tests.** `test_status_waits_for_a_gateway_with_guests` and `test_wait_fails_for_gateway_that_did_not_return`.
