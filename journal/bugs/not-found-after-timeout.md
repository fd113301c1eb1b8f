# The revocation of a mistyped identity exited 0

**Found by** an independent tester of the metadata (a model), on real processes.

**How it showed.** etcd paused during `credential revoke latpop`. The command printed "Revoked credential", and `laptop` stayed valid.

**Cause.** After a timeout the client took every 404 of a `DELETE` for the effect of its own earlier attempt.

**Fix.** A 404 is always an error. A deletion that did take effect now [returns its first result](repeated-request.md).

**Cost.** While the leader still runs 0.2.0, a repeated deletion can report "does not exist" although it succeeded.

**Tests.** `tests/system/metadata/test_retried_deletion.py` and `AdminClientTest.RepeatsADeletionWithItsKeyAndReportsNotFound`.
