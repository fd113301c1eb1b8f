# Open: a disk that is plugged in again is outdated

**Found by** an independent tester (a model), with a real QEMU.

**How it showed.** The gateway restarted while a disk was idle. The disk was unplugged, another machine wrote it, and it was plugged into the first again. Its write got EPERM.

**Cause.** QEMU reconnects only to flush and disconnect. Without a write, the gateway [expects the lost connection to return](second-connection.md), so the client stays.

**Why it stays open.** A second block node that is added and removed while the first is idle sends the same handshake, flush and `NBD_CMD_DISC`. The first node
then does return, with its cache. Counting the returned connections, or counting a flush as a write, would let it overwrite the other machine.
An idle QEMU does not reconnect, so the gateway cannot make it show which one it is. Only QEMU's cookies differ, and [guessing from them](cookie-base.md) has failed before.

**Tests.** `test_replugged_disk_is_outdated.py` has the expected failure, and the case that a fix must still refuse.
