# A skipped replica lost its last acknowledged write without a report

**Found by** an independent tester of the known leads (a model), on real processes.

**How it showed.** After a power loss, two members started on disk copies from the stamps' window, and the third was skipped. When it returned with the only copy of the last write, it discarded that write.

**Cause.** Only a commit index counted as evidence, and a member stores that after the acknowledgment.

**What cannot be known.** Take two histories. In one, a write was acknowledged, and the other members are on copies from just before it. In the other, the power failed when only this member had stored it.
All three disks are the same in both. Only a second flush before each acknowledgment would separate them.

**Fix.** A rollback is *unverified* if a member is missing, every witness has restarted, and the owner's gateway has not answered the commit query from a running process. A replica that returns with records beyond such a rollback is
preserved and reported as a possible loss. That is a field of its own, because a recorded loss stops the clients. `volume salvage --server` first has the replica commit those records.

| Option | Why not |
|---|---|
| Record a loss | Every skip after a power loss under load would stop healthy guests |
| Suspect only the tail, which is rarely ahead | An acknowledged write is on every member, and any of them may be the skipped one |
| Remove `server skip` | 1% of the servers missing would stall 3% of the volumes without a way out |

**Cost.** After a power loss of the servers and the gateway, a volume whose write in flight had reached only the skipped server needs one `volume confirm --accept-loss`. Until then it has a warning,
and in a zone of three servers two copies.

**Tests.** `UncommittedWriteTest` and `test_skip_discards_the_current_replica.py`.
