# A stopped gateway without clients made the status critical

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A host was emptied and shut down. `status` said CRITICAL, "so the I/O of its guests waits", until the host returned, and that hid every warning in the headline.

**Cause.** The problem had one severity and one text, whatever the gateway had served.

**Fix.** It is a warning if every shard has reported to this leader, and none had a client in its last report. `status --wait` still waits for that gateway.

**Limit.** A new leader has no report of a gateway that was down before its election, and so calls it critical again. Committing the client count would cost etcd a write for each first and last client.

**Test.** `test_idle_gateway_is_reported_as_stalling_guests.py`, with the limit as an expected failure.
