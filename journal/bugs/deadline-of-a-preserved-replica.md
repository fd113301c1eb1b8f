# A preserved replica made the heal deadline count as missed

**Found by** an independent tester of the promises (a model), in random power losses.

**How it showed.** A server with a write in flight was skipped after a power loss, so its replica was preserved. The volume had three copies again, and `status` reported `recovery_slow` and a missed deadline for ever.

**Cause.** Only a volume whose chain could not change counted as waiting for the operator.

**Fix.** So does one with a preserved replica, once it has three copies and recovery has nothing left to do for it. Until then it keeps its deadline.

**What remains.** The replica itself is [preserved on purpose](../../docs/lost-writes.md) until `volume confirm --accept-loss`, because its write may have been acknowledged if the other disks are old copies. In a zone of three servers the volume has two copies until then.

**Test.** `test_skip_under_load_preserves_replica.py`.
