# etcd members that were killed during the founding never formed a cluster

**Found by** an independent tester of the tools (a model), on real processes.

**How it showed.** One member restarted without a list of members, and the others waited for it for ever.

**Cause.** etcd creates its log before it records the founders there. Catena took any log for a member with data.

**Fix.** A founder whose log holds only the header is moved aside and starts as empty. Letting the others accept an empty list was rejected, because a
member with data also has one until it has replayed its log.

**Test.** `test_interrupted_founding.py`.
