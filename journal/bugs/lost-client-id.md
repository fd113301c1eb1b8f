# The loss of the `clients` file lifted a fence

**Found by** an independent tester of the clients (a model), on real processes.

**How it showed.** A fenced machine overwrote the live one, if it had started beside another session of its identity.

**Cause.** A client's id is a hash of its identity, or the next free number. After the loss it claimed the hash, which
the chain did not know.

**Fix.** A client that may be older than the file takes over the oldest session among the following ids that the
gateway has no record of.

**Test.** `tests/system/ownership/test_forgotten_sessions.py`.
