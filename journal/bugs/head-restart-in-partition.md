# The newest client was fenced after its head had restarted

**Found by** an independent tester of the fix for late sessions (a model).

**How it showed.** A VM started on a gateway that was cut off, and the chain's head restarted before the session reached it. The
VM got EPERM, although every other client was older.

**Cause.** A restarted head knows no times of earlier sessions, and counted all of them as begun at its own start.

**Fix.** The leader's Prepare states how long it has known the session table's version. If the table has that version, all its
sessions are at least that old. A rollback restarts that time, because discarded sessions may return.

**What remains.** If the leader has changed too, no process knows the order, and the client starts fenced until `volume attach`.

**Test.** `LateSessionTest.NewestClientWritesIfItsHeadRestartsInItsPartition`.
`NewestClientIsStillFencedIfHeadAndLeaderRestartInItsPartition` asserts the remaining case.
