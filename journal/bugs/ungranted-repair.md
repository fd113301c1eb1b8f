# The repair of a block that a guest waits for bypassed the budget

**Found by** code review. The simulator exempted such a repair from I6.

**How it showed.** A guest that read a damaged range had it copied as fast as it read, whatever the budget.

| Option | Result |
|---|---|
| Wait for a grant | Stalls a healthy chain in a config outage, and whenever recovery is paused |
| Answer the read from the peer, and store nothing | The same bytes cross the network, under another name |
| A standing share of each budget | Chosen |

**Fix.** The leader withholds up to 1/64 of each budget from its grants, and tells each server its part in the heartbeat reply. The
requester waits for room in its part, and the source drops a reply that exceeds its own. A repair that waits reports its damage, so
that a grant can overtake it.

**Cost.** Grants lose up to 1.6% of a budget, or 8 KiB/s for each server if that is more. A server that has not heard from a leader of
this version fetches one block a second. Below 16 KiB/s for each server, grants keep half of the budget and the sum can exceed it.

**Test.** `RepairsForAGuestStayWithinTheBudgetInAConfigOutage` in `sim/cluster/repair_test.cc`. I6 counts every block reply.
