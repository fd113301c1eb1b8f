# A second connection ended the session of a fenced QEMU

**Found by** an independent tester of the clients (a model), on real processes.

**How it showed.** After a gateway restart, `blockdev-add` and `blockdev-del` of the same volume let its disk
overwrite the live machine.

**Cause.** Any connection of the process counted as the return of the lost one, so its `NBD_CMD_DISC` ended the
session.

**Fix.** Until the process has written again, a disconnect detaches the volume and keeps the generation.

**Cost.** A process that only read after a lost connection keeps its rank when it opens the volume again.

**The check of the fix.** An independent tester (a model) found that a disk that was plugged in again got EPERM as the
only client. Such a session is now renewed if the volume is unused.

**Test.** `tests/system/ownership/test_connections_of_one_process.py`.
