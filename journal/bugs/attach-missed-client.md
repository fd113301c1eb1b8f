# `volume attach` missed a client that connected in a partition

**Found by** an independent tester of attachments (a model), on real processes.

**How it showed.** After the heal, that client overwrote and fenced the machine that the operator had attached.

**Cause.** The attachment fenced only the sessions in the table, and this one was opened afterwards.

**Fix.** The request states the attachment that the gateway knew when the client connected. A later attachment of
another gateway fences it. See [late-session.md](late-session.md), also for the cost.

**Test.** `tests/system/ownership/test_attach_misses_client_on_partitioned_host.py`.
