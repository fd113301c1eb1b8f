# An API client's repetition deleted another tenant's volume

**Found by** code review, and then shown on real processes.

**How it showed.** A client of the API of 0.2.0, which has no idempotency key, lost the reply to a `DELETE`. Its repetition deleted the
volume that had since taken the name.

**Cause.** The repetition and a new request are the same bytes.

**Fix, in part.** The leader commits which volumes such a request has found. For 5 minutes it refuses an equal request for other
volumes, if their tenant differs or the first attempt went to an earlier leader.

A tester (a model) found two names with the same 32-bit checksum, which the first version took for one request. It now adds a 64-bit hash.

**Cost.** One small record for each such request. A program that means the second request gets 422, and must add a key or wait.

**Open, and no fix is possible without breaking programs.** Take two runs with one tenant and leader: `DELETE v`, `POST v`, `DELETE v`. In the first, a program reads each reply and means the second deletion.
In the second, the first reply reaches the client's host but is never read, and another client creates the volume. The leader gets the same bytes, and TCP acknowledges
every reply, so it must answer both alike. The API of 0.2.0 promises to delete in the first run. A 503 would only delay the repetition, and a mandatory key would refuse every program written for that API.
The same holds for a tenant that is deleted and created again.

**Tests.** `test_repetition_without_idempotency_key_keeps_newer_volume`, whose last case is expected to fail, and four cases of `RepeatedRequestTest`.
