# A rollback assigned session generations twice

**Found by** an independent tester of the fix for lost fences (a model), on real processes.

**How it showed.** A VM connected after a disk image was taken, and did not write. After `volume confirm` on that image, it
overwrote and fenced a later VM, or got EPERM beside a later reader.

**Cause.** The version of the session table returned to that of the image. A new client got a generation below the older
client's, or the same one.

**Fix.** Each rollback puts a version into the volume's record that is 2^20 above every one that the leader knows. The head
raises the table beyond it before it admits a request. The clients of the discarded history return with their own generations,
and new ones rank above them. A gateway's written generation is therefore valid in every later history, and the leader no
longer filters it by epoch.

**A wrong guess.** No record of 0.2.0 seemed to raise the version without fencing every session. Two of them do: a fence at the
new version, and then one at the old writer's generation. Current members skip the fencing of both, so a chain change between
them does no harm, and the leader ignores a report of the first.

**A regression of this fix.** The simulator (seed 3372064 at `fd84577`) fenced the only client after `volume attach` of its own
gateway and a rollback. The head had recognized an attachment without a client by the table's unchanged version. The recorded
fence now names that gateway (`LateSessionTest.AttachOfItsOwnGatewayDoesNotFenceItAfterARollback`).

**Cost.** Two log records for each rollback. The step shrinks as the 32-bit range is used up, and is still over 20,000 after
4,000 rollbacks of one volume. The leader and the head must both be upgraded.

**Test.** `test_order_of_unwritten_vm` in `tests/system/ownership/test_writer_after_rollback.py`, and
`SessionTableTest.RaisedVersionFencesNobodyAndKeepsDiscardedGenerations`.
