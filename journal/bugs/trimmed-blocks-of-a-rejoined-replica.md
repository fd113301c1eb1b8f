# A rejoined replica filled its server with trimmed blocks

**Found by** an independent tester of the core (a model).

**How it showed.** Guests trimmed as much as they wrote, in a zone that was 85% full. A server returned while recovery was paused, or
just before a config outage, and three quarters of their writes then got ENOSPC.

**Cause.** A partial member stores every new write, but only a backfill freed the blocks that were trimmed in its absence.

| Option | Result |
|---|---|
| Limit every partial member to the reserve, like a temporary one | Stalls in a config outage, and ends catch-ups that only overwrite |
| The leader drops and deletes the replica | Needs the leader, and a whole new copy |
| The member fetches the missed tombstones itself | Chosen |

**Fix.** On a server that is over 90% full, a partial member that receives records fetches the tombstones of its gaps from the head,
within the [bandwidth that needs no grant](ungranted-repair.md). A head of 0.2.0 ignores the request.

**Cost.** One more scan of the head's block map for each such replica and epoch.

**Test.** `RejoinedMemberFreesTrimmedBlocksWithoutAGrant` in `sim/cluster/full_store_test.cc`.
