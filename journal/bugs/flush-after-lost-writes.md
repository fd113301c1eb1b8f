# A flush succeeded after the client's writes were gone

**Found by** an independent tester (a model), on real processes.

**How it showed.** After an accepted loss or a forced deletion, fsync succeeded over NBD and NVMe.

**Cause.** Both front ends answered a flush without asking the attachment.

**Fix.** A flush gets the status that every other request of that client would get.

**Cost.** None. A flush still sends nothing to the chain, so it succeeds until the gateway has learned of the loss.

**Tests.** `test_flush_succeeds_after_lost_writes.py`.
