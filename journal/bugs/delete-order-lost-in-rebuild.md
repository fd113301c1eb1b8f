# A rebuild forgot the replica of a pending delete order

**Found by** an independent tester of the config service (a model), on real processes.

**How it showed.** A member was replaced while it was down, and etcd was restored from a backup that had its delete order. After the rebuild another member was lost,
and the two others had the same bad block. The former member returned and deleted the only intact copy.

**Cause.** An order holds the retained entry that it has replaced. The rebuild cleared the orders with those entries, and a replica that no record names is deleted beside two members.

**Fix.** The rebuild withdraws the orders, which restores the entries.

**Test.** `RebuildTest.ReplicaWithAPendingDeleteOrderIsRetainedAgain`.
