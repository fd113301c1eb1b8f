# A volume whose only copy was on a slow server never got a second

**Found by** the [full zone](../reports/full-zone-of-0.4.0.md), where about 100 volumes stayed at one copy and 1,000 at two. That is one machine's
1,200 replicas, of which 9% had both other members in the cut. The run's records no longer exist, so **that this was its cause is an inference**.

**How it showed.** In the capacity simulator: 30 servers, a fifth of the hosts starved, a cut of 30%, and one host outside the cut whose packets become 2.5 s late.
The starved zone tolerates that host. 49 volumes had their only copy there, and 27 still had one copy 60 s after the heal.

**Causes.** Three fixed timeouts blamed the healthy side, and each attempt failed like the one before.

| Timeout | Fix |
|---|---|
| The head rejected a joining server that had not answered within 2 s. Its temporary member takes no part in the Prepare, so nothing showed that the head was the slow one | The timeout grows by the longest that an old member has taken for a step of this change |
| In a change that the leader had taken over, the joining server gave up on the source's log after about 2 s. It has not measured that link yet | The Prepare says how late the source's seal report was, and the first request waits that long |
| A grant is valid for 3 s from the source's last heartbeat, so it expired between its renewals. The source then forgot the request, and each grant copied one or two blocks | An expired stream keeps its request for 2 s. It still sends nothing until it is renewed |

The same run then had 8 volumes at one copy after 30 s, and none after 50 s.

**Cost.** A joining server that fails keeps a slow chain sealed for one more of its round trips.

**Wrong guesses.** The new order and rate of the rejoins; an election during the heal; stores that are 82% full; a source that is merely held down, or has 8 to 50 times
slower processors or a slow disk. Each of these healed in the simulator.

**What remains.** A source whose round trip to the leader stays above 3 s never holds a valid grant. A longer grant would lengthen the pause after every election
(`KnownIssueServerWhoseHeartbeatsTakeThreeSecondsSendsNoCopy`). The stalls of quiet volumes in [an earlier run](../reports/where-the-time-goes.md) were not reproduced: five such zones, 82% full, had
slow links, disks or processors on one or two hosts from before a cut of 45 s.
The 1,000 volumes with two copies are by design: a server that is held down is awaited until it is drained or replaced.

**Tests.** `SlowHeadDoesNotRejectTheServersThatRejoinItsOnlyCopy` in `sim/capacity/heal_test.cc`, and `FormerMembersRejoinTheOnlyCopyOnAServerThatAnswersAfterSeconds` in `sim/cluster/slow_source_test.cc`.
