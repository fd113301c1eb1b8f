# A pending delete order destroyed the only intact copy of a block

**Found by** an independent tester of replication (a model), and earlier by the simulator.

**How it showed.** A server was replaced while it was down. A block was then reported lost on all three members. The server
returned with that block intact, and deleted its replica.

Seed 964572 at `673fc6b`, an unexpected EIO that had stayed undiagnosed, is the same. Only the replica that a move had just
left had block 4. Its order was committed as the power failed, and delivered after every member had reported the damage.

**Cause.** The scheduler checks for damage when it orders a deletion. The order then waits for its server for any time, and was
withdrawn only when the record had fewer than two full members.

**Fix.** An order carries the retained entry that it replaces, and a withdrawal restores that. Without it the replica was
no source of repairs or merges. The order is withdrawn when a member needs the replica for a repair, or when its server is
back while fewer than two copies are reachable. A new leader sends it only once it has heard or given up every member.

**Cost.** Reads of a block that is damaged on every member now wait for a replaced server too, until `server remove`. An order
that 0.2.0 has committed has no entry, and runs as before.

**What it cannot do.** Damage that nobody has found yet prevents no deletion. In seed 1035232 at `c71fb81`, the fourth replica
of a finished move was deleted before the first report of damage. The simulator counted such a replica as a copy, which demands
more than is promised. It now allows the loss of a block that only a surplus replica had, so the scripted tests alone cover this bug.

**Tests.** `test_delete_order_ignores_damage.py`, and `DeleteOrderTest` in `sim/cluster/repair_test.cc`.
