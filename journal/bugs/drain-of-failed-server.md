# The drain of a failed server never ended

**Found by** an independent tester of the tools (a model).

**How it showed.** All replicas were replaced within seconds, but `server drain --wait` hung, and the volumes stayed
degraded.

**Cause.** Both waited for the server to confirm its deletions.

**Fix.** A replica on an unreachable draining server is written off once its deletion is ordered. That server's
`replica_count` counts only the volumes that are not yet healthy without it.

A tester then showed that a deleted volume counted as unhealthy for ever (`test_drain_and_deadline.py`).

**Tests.** `test_drain_of_failed_server.py`.
