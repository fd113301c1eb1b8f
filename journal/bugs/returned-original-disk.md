# An original disk that was forgotten

**Found by** an independent tester of replication (a model).

**How it showed.** A server started once on a blank disk, joined the chain, and later returned on its original one. After
the loss of another server the volume stayed unavailable, although that disk had the missing write.

**Cause.** A chain change compared replicas by server. A server that stayed a member on a new disk left no retained entry for
the old one, so the scheduler took that replica for garbage.

**Fix.** Replicas are compared by server and disk. The entry of an absent disk stays until two members are full, as before.
The leader keeps the entry of each server's current disk first, which is the one that the scheduler uses.

**Test.** `tests/system/replication/test_returned_original_disk.py`.
