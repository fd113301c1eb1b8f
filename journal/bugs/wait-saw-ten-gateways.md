# `status --wait --ignore` overlooked the eleventh gateway

**Found by** an independent tester of the tools (a model), by reading the code. A test on real processes confirmed it.

**How it showed.** With eleven gateways down and the first ten ignored, the wait succeeded.

**Cause.** A problem named at most ten nodes.

**Fix.** A problem of gateways names them all.

**Test.** `test_wait_fails_for_a_gateway_beyond_ten_ignored_ones`.
