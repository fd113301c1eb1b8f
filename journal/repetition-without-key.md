# An API client's repetition deleted another tenant's volume

**Found by** code review, and then shown on real processes.

**How it showed.** A client of the API of 0.2.0, which has no idempotency key, lost the reply to a `DELETE`. Its repetition deleted the
volume that had since taken the name.

**Cause.** The repetition and a new request are the same bytes.

**Fix, in part.** The leader commits which volumes such a request has found. For 5 minutes it refuses an equal request for other
volumes, if their tenant differs or the first attempt went to an earlier leader.

A tester (a model) found two names with the same 32-bit checksum, which the first version took for one request. It now adds a 64-bit hash.

**Cost.** One small record for each such request. A program that means the second request gets 422, and must add a key or wait.

**Open.** With the same tenant and leader, the leader sees exactly what a program sends that creates and deletes one name in a loop. Refusing
would break that program, and a 503 would only delay the repetition.

**Tests.** `test_repetition_without_idempotency_key_keeps_newer_volume`, whose last case is expected to fail, and three cases of `RepeatedRequestTest`.
