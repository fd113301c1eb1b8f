# Repeated reverts released a running owner

**Found by** an independent tester of ownership (a model), on real processes.

**How it showed.** A script repeated `snapshot revert` while the owner's gateway was paused. After 30 s one attempt succeeded, and the running
machine read the old data. If the host was really dead, the refusal only said to stop the client.

**Cause.** A refused revert counted as a waiting client, and shared the rule that releases an owner after 30 s of silence.

**Fix.** A revert releases only an owner whose gateway reports it as ended. The refusal names `volume attach` for a host that is down.

**Cost.** After a host's death the revert needs that command.

**Tests.** `OwnershipTest.RepeatedRevertsDoNotReleaseASilentOwner` and `tests/system/commands/test_revert_refused_after_host_crash.py`.
