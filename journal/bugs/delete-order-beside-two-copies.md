# A pending delete order ran after the chain had lost a copy

**Found by** the simulator: seeds 10468070 at `16016e1` and 10527202 at `634a1a6`. They were first taken for errors of the oracle,
which was then relaxed to ignore a former member's report of damage.

**How it showed.** A move ended with a delete order, and its server went down. One of the three members then failed. The server
returned and deleted a complete replica beside two copies, and the third copy was then built from those. Both had damage that nobody
had found yet, so blocks were lost that the deleted replica had intact.

**Cause.** The scheduler keeps a former copy until three members are full. A pending order was withdrawn only below two.

**A wrong guess.** In both seeds the member that left had reported the damage, so counting its report looked like the fix. That report
says nothing about the other disks, and a new leader may never get it. The loss needs no report at all.

**Fix.** An order records the number of copies beside which it was given, and is withdrawn if its server is back beside fewer. The
replica can then rejoin. Orders that free space beside two copies run as before. Two further rules were needed:

- A withdrawal ends the replica's 5 s of exclusion. Otherwise it could not rejoin, and was deleted again as superseded.
- Damage on a partial member keeps a reachable former copy too. In seed 10527202 the damaged server rejoined as one.

**A spurious EIO, found while tightening the oracle.** The members forgot a former replica once it had an order. If all had a block
damaged, its read failed unless the leader withdrew the order first. They now count that replica as retained, so the read waits.

**Seed 10573763 at `d3bcac9`** is [the order of an abandoned change](delete-order-after-abandoned-change.md). Its trace shows the order
leaving at the instant at which a closed connection ended the change, after two members' reports. That commit predates the fix.

**The oracle** allowed EIO for the blocks of any surplus replica throughout the faults. It now allows it only once an order has gone to that
replica, beside as many full members as when it was given, and only for blocks that no member had reported to any leader in any term.

**Cost.** A replaced server that returns while another member is down catches up that volume instead of deleting it. Orders of earlier
versions have no count, and run beside two copies.

**What remains.** A block that is damaged on every member, and that nothing has read, is lost with the former copy. Only reading the
whole volume before each deletion could find that, and every deletion would then wait for a budget.

**Tests.** `DeleteOrderTest` in `sim/cluster/repair_test.cc`, `DamagedPartialMemberNeedsTheFormerCopy`, and
`test_former_member_is_kept_if_it_returns_beside_two_copies`.
