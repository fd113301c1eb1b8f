# A reset of one end of a TLS connection changed who may write

**Found by** an independent tester of the clients (a model), on real processes.

**How it showed.** The reconnect of a migration source fenced the target. A sole machine got EPERM at its next
reconnect, however much later.

**Cause.** The gateway still had the old connection, so the reconnect became a new client, and the old session waited
forever.

**Fix.** A new connection waits while TCP keepalives probe the earlier ones of its identity. One that is reset or
silent for 3.5 s ends, and the new one resumes its session. Merging the two sessions afterwards was rejected: it would
give an idle, fenced twin the right to write.

**Cost.** A connection beside a writer of its credential and address starts up to 1 s later.

**Test.** `tests/system/ownership/test_half_open_reconnect.py`.
