# A new client that a rollback fenced

**Found by** the integration tests: `test_rollbacks.py` failed now and then on a loaded machine.

**How it showed.** After `volume confirm`, the volume's only client got EPERM.

**Cause.** The disk image was taken before the head had stored the end of a session, so the rollback brought that session
back, and the restored fence of a later writer fenced it. A client's id follows from its process. When the same process
connected again, the head took it for the owner of that session.

**Fix.** The head ignores a session that is older than a client which the gateway knows to be new. The gateway does not know
that of a process that is older than its `clients` file, because it may have lost the record. It does once it has itself
closed a session of that process. An anonymous client can still meet such a session, and then needs `volume attach`.

**Test.** `tests/system/ownership/test_rollback_sessions.py` takes the image while the session is open.
