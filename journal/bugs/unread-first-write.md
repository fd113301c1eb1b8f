# The unread first write of an exited client outdated a successor on another gateway

**Found by** an independent tester (a model), on real processes, as what remained of [an earlier fault](exited-client-outdated-successor.md).

**How it showed.** A throttled program sent reads, its first write and a disconnect, and exited. Its successor read through another gateway. The
write then ran, and the successor got EPERM for good.

**Cause.** A first read waits for an owner that is leaving, but the program was no owner yet, and the chain cannot know of an unread write.

**Fix.** The reply to `ACQUIRE` says whether a later client of another gateway may have read. If so, and the client has disconnected, its
writes fail. They were never answered, and a held write already failed for the same reason. On its own gateway the successor waits, as before.
The Spin model lets no ended client acquire, so it needed no change.

**Options.** Asking each gateway with an open client before a first read would make every reader wait for any gateway that is down. Refusing every
first write of a client that has left would drop the writes of a program that sends them with its disconnect, although nothing else uses the volume.

**Cost.** The table lists who has opened the volume, and not who has read, so such a write also fails beside a later client that has not read, or has left.

**Test.** `test_successor_on_another_gateway_writes` in `test_new_client_overtakes_disconnect.py`.

**A regression,** found by an independent tester of the fixes (a model): an owner repeats `ACQUIRE` after a restart of its gateway, so the write before its
disconnect failed too. The head now exempts an owner that has written since it acquired, unless its writes were voided, because later readers have waited for it.
Exempting every owner would undo the fix: the refused client's first `ACQUIRE` makes it the owner, and its unread writes send a second. The test is `test_owner_disconnects_after_gateway_restart.py`.

**The resent `ACQUIRE`,** found by code review. If the chain changed before the reply, the resent request found an owner that had not written since it acquired, and the
write still failed. But a restarted gateway first learns the table's version from a refused `ACQUIRE`. That reply now says that readers have waited for this owner, which
holds for as long as the version does, and so until the acquisition. It costs nothing. Keeping the old `acquire_index` in the table would have done too, but the head
identifies an acquisition by it when it counts the owner's silence. The test's case is `chain_change`.

**A reader that came while the gateway was down** voids the owner's writes, so the write before its disconnect failed, although the owner had reconnected after that read.
The reply to the last writer's `ACQUIRE` now says how long ago a client last made its first access, and the gateway compares that with the age of the connection. It costs nothing.
The test's case is `voided`.

**Open.** A new head knows only the age of its epoch, so the write still fails if the chain changes after the reconnect (`voided_and_chain_change`). The log has no times. A query in each
reconnect's handshake would give a position instead, but every machine of a restarted gateway would then wait for a commit before it could read, and the table would have to record each access.
