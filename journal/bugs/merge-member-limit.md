# A merge of 8 members admitted no further holder

**Found by** an independent tester of replication (a model).

**How it showed.** A volume with one full member went through 8 temporary members. The full member restarted, and the 8
formed a merge. It then stayed unavailable with every server running, and `volume explain` advised a salvage, which
destroyed 64 of 73 blocks.

**Cause.** The planner kept every reachable member of a merge, and added holders only while there were fewer than 8.

**Fix** (`recovery/merge.cc`). At the limit, a holder that covers an index which all members lack joins in place of a member
that adds nothing to the others. If none is redundant yet, the running backfills make one so. The union of the members'
coverage only grows, so two holders cannot displace each other for ever. The dropped member is retained.

Two things stood in the way. A target that had no room in the chain kept the members from being filled. And the sources of
a merge took turns by the failure count, which each success resets, so the last of many could be passed over. They now take
turns in the order of the volume's replicas.

**Tests.** `test_merge_limit.py`, and `MergeLimitTest` in `sim/cluster/replica_limits_test.cc`.
