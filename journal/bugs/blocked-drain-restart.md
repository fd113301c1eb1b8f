# A restart during a blocked drain left two copies

**Found by** an independent tester of healing (a model).

**How it showed.** Every server was up, but the draining one's replicas neither rejoined nor were replaced.

**Cause.** A leaving replica never rejoined, on the assumption that a new copy replaces it.

**Fix.** It rejoins and catches up if the last attempt to place that copy found no space. Rejoining always was rejected:
a server is often drained because it is faulty, and its failing joins would delay the copy.

**Tests.** `test_blocked_drain_restart.py`.
