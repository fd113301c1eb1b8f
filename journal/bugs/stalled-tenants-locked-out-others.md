# Tenants whose chains were down locked the others out of the API

**Found by** an independent tester of the limits (a model), on real processes.

**How it showed.** 200 tenants repeated `snapshot create` on unavailable volumes, one request at a time. Another tenant's `volume show` then took over 2 s, or was stale.

**Cause.** Each such request holds one of the 128 slots of all tenants for 8 s, and the reads from memory needed the same slots.

**Fix.** Requests that may wait for a chain get only the first 96.

**What remains.** The changes of healthy tenants still compete with the stalled ones. A slot is a connection of the HTTP server, so only refusing a change of an unavailable volume at once would free it, and that would fail changes during every brief fault.

**Test.** `RequestsThatWaitForAChainLeaveCapacityForQueries`. The tester's case passed with the fix; it asserts a latency, so it is not in the suite.
