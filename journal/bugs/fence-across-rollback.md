# A rollback that removed a fence

**Found by** a review of the attachments' remaining faults. An independent tester of fencing (a model) showed it on real
processes.

**How it showed.** A VM fenced an older client, and the volume then resumed from an older disk after `volume confirm`. The
old client wrote again, into the live VM's disk. It had closed its socket, its session had been evicted, or the fence had
arisen in a config outage.

**Cause.** The session table rolls back with the log. The leader's copy of the fence came only from the members, and only
while the table held the fenced session.

**Fix.** The members report every writer's generation, which closes the first two cases. For the third, a gateway puts the
generation with which it has last written into its subscription, and the leader raises the fence to it when it commits a
rollback. It also saves that generation in its `clients` file: without that, the test failed after a gateway restart.
Each new writer costs one subscription entry and one write of that file, for which no request waits.

Fencing every session after `volume confirm` was rejected. A power loss beside one lost disk can now need that command
although nothing is lost, and the volume's only VM would then get EPERM.

**A regression of this fix.** An independent tester of the change (a model) found that the restored fence hit the only VM if
its own generation had risen since the disk image, by `volume attach` or by a restart under the same anonymous identity. The
fence now names the writer's client, whose session gets that generation again, and a client's claim of a higher generation
overrides its restored session (`test_writer_after_rollback.py`). The tester also showed that a saved generation of a
discarded history fenced the only VM at a second rollback. The leader now ignores one from before the previous rollback.
Counting only gateways with a connected client failed: an idle QEMU had not reconnected after a gateway restart.

Two further faults have their own entries: [fence-of-a-missing-gateway.md](fence-of-a-missing-gateway.md) and
[reused-generations.md](reused-generations.md).

**Test.** `tests/system/ownership/test_rollback_removes_fence.py`.
