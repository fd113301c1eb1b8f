# A new leader said `ok` while guests waited

**Found by** an independent tester of availability (a model), and once by the audit after a restart of the whole cluster.

**How it showed.** With a paused gateway, `status` was `ok` for 5 s after each election, although a write was 15 s old. In the audit, writes resumed 1.3 s after the status had become `ok`.

**Cause.** A leader knows of waiting guests only from the gateways' reports, and counted a gateway's silence from its own election. Until the first report or that timeout, it took no news for no problem.

**Fix.** Until a recorded gateway has sent this leader a report, `status` shows the notice `gateway_unknown`, and `status --wait` waits. Any other request of the gateway
does not count, because reports travel only once a second.

**Cost.** The status is `notice` for about a second after each election.

**Tests.** `tests/system/operations/test_status_after_election.py`. The audit's case was not reproduced, also not by twelve simulated restarts, so its cause is inferred.
