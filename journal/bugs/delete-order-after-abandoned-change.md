# An abandoned chain change sent a delete order that damage had outdated

**Found by** the simulator, with the [restored damage oracle](../reports/review-of-changed-checks.md). Two of 8,000 runs of the damage phase alone showed it.

**How it showed.** A move had ended with a delete order for the former member, and all servers lost power. While the restarted chain changed,
two members reported lost map pages. A closed connection abandoned the change, and in that instant the leader sent the order. Blocks that only
the former member had were lost.

**Cause.** `evaluate_chain` withdraws [outdated orders](outdated-delete-order.md) only if no change runs, and does so before it advances the change.
If that abandons the change, the same evaluation delivers the record with its old orders.

**Fix.** `deliver_record` applies the same test to each order that it would send. The next evaluation withdraws the order.

**Two other failures of those runs were the oracle's.** A former member rejoined and then replaced a drained member, whose deletion preceded any report.
And a leader of a later term had never received the report that its process had in an earlier one.

**Test.** `AbandonedChangeSendsNoDeleteOrderThatDamageHasOutdated` in `sim/cluster/delete_order_test.cc`.

**A second path,** in 1 of 20,000 further runs: a damaged member had registered with a new leader and awaited its activation for 3 ms. The scheduler
counted the former copy as needed only by active members, so the order went out beside two members that had not found their damage yet. Any reachable
damaged member that has yet to ask that copy now keeps it. The test is `DamagedMemberThatAwaitsItsActivationNeedsTheFormerCopy`.

The first version of the scripted test failed with and without the fix, because its former member had crashed before it stored a commit index and so
reported no used blocks.
