# Open: with one copy and every other server at the reserve, reads wait

**Found by** the simulator (seed 223327 of an earlier commit).

**How it shows.** The only reachable member has an uncommitted write, and no other server has space for it above the reserve. Reads of
other blocks wait too. Without such a write they work, because a full server can be an empty second member.

**Cause.** A read needs an active epoch (I3), and an epoch needs two members that store the whole log. The survivor cannot drop
the write, which the tail may have acknowledged.

## Attempts

| Attempt | Result |
|---|---|
| Built: the temporary member skips the uncommitted records, as a gap | The resent write is acknowledged with one copy. The simulator reports I1 in `SpaceReserveTest` and in 3 of the first 23 seeds |
| Built: the temporary member stores them up to the tenants' limit | The read and the write finish, and `FullStoreTest` passes. But the member then goes below 5% free, by up to a window for each such volume. That breaks the documented floor of temporary members, and in a mass fault gives other tenants ENOSPC. The next write would still wait. Not kept |
| Reasoned: skip them, and hold their acknowledgement and overlapping reads | If the survivor is then lost, no merge covers the gap. The volume would need a salvage for a write that nobody saw, where today the old members continue |
| Reasoned: an epoch with one member, only for reads | The survivor becomes the only witness, with the same result |
| Reasoned: the sealed survivor reads, and the leader confirms through etcd that no later epoch exists | No counterexample was found. It is a second read protocol in the gateway, the server and the leader, and was neither modelled nor built |

**Test.** `ExpectedFailureReadWaitsUntilAServerFitsTheUncommittedWrite` in `sim/cluster/space_reserve_test.cc`.
