# A negotiation outlasted its 30 s

**Found by** an independent tester of the gateway (a model), on real processes.

**How it showed.** A client that asked about volumes of several threads negotiated without a limit.

**Cause.** Each transfer to another thread started the timeout again.

**Fix.** The start time travels with the client's state.

**Cost.** None.

**Tests.** `test_negotiation_outlasts_its_limit.py`.
