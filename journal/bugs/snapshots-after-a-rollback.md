# A rollback brought back a deleted snapshot with older blocks, and discarded others in silence

**Found by** a reading of the code, when the backfill of retained replicas was allowed to use a source with a newer table.

## The deleted snapshot

**Cause.** A source that has deleted a snapshot omits the blocks that only that snapshot held, and still reports their versions as covered.
That is right for a destination that will commit the deletion. A retained replica at the gap limit is backfilled first. If it is then
salvaged, it has no gap, so nothing marks the snapshot as lost, and the snapshot reads the layer below it.

It is wider than the known issue said. A revert has the same effect on the snapshots that it deletes. And the replica that was backfilled
need not have the snapshot at all: in the merge of a salvage it passes its coverage on to one that does.

| Option | Why not |
|---|---|
| Refuse a source with a newer table | That was the first design. The replica learns the table only by rejoining, so the volume waited forever |
| Keep the deletions in etcd, and repeat them after a rollback | A forced rebuild is one of the ways to a salvage, and has no etcd. A restored backup would delete snapshots that exist |
| Let the salvage count the backfilled versions as lost | Every later snapshot is then lost too, with its clones, although those that the source still had are exact |
| The leader marks the snapshots from the seal reports | It misses a holder that returns later, and each kind of rollback needs the rule |
| **The source sends its deletions with the blocks** | Chosen |

The reply has the snapshots that the source keeps, and its table's index and highest id. The destination stores that before the blocks, passes it
on as a source, and drops it once its own table has caught up. Until then it reads no snapshot that the list has deleted, and reports such a
snapshot as hidden. The leader already removes hidden snapshots without clones, so it needed no new step. A snapshot with clones is never deleted, only
hidden, so a clone's parent is always among those kept. Both bounds are needed: a rollback reuses indexes, and ids rest on a clock.

A snapshot whose deletion is among the lost records, on a replica that copied nothing since, does return. It is exact, like every other part of that older state.

## The discarded snapshots

**Cause.** Only the chain has the table, so nothing that survives a rollback knew of them.

| Option | Cost |
|---|---|
| The table under a key of its own | It names each snapshot, but a million are about 60 MB in etcd and more in each config replica |
| All names in the volume's record | Up to 17 KB in a record that each chain change commits |
| The leader's summary in memory | Lost with the leader, which a fault that needs a rollback often takes too |
| **Each index and the newest name in the record** | About 30 bytes for seven snapshots, and one more commit before a creation or deletion is answered |

A rollback loses a suffix of the snapshots, so a count and one name say which. The salvage's report has them before the operator accepts.

## What a clone reads

| Its parent snapshot after the rollback | Result | Test |
|---|---|---|
| Before every lost record | Exact | `SalvageReportsTheSnapshotsThatItDiscards` |
| Discarded, also once a new snapshot has its index | `EIO`: reads name the id | The same |
| Lacks a write | `EIO`, by the mark in the record | `test_clone_of_salvaged_snapshot_gets_an_error` |
| Backfilled from a source that had deleted a neighbor | Exact | `SalvageOfABackfilledFormerCopyListsNoDeletedSnapshot` |

## Weaknesses

- `config rebuild` of an empty store restores no indexes until the volume's next snapshot command, so a rollback in between names no snapshot.
- If a divergent replica is salvaged after an earlier salvage, the report counts all snapshots as lost, also those that both histories have.
  Only the report is affected.
- A retained replica that carries a deletion may return after a rollback that has brought the snapshot back intact. It then refuses that snapshot, which
  the leader deletes again if that replica becomes the head.

## The damaged former copy

The known issue blamed newer snapshots. The scheduler gives a repair grant only to an active member, with or without snapshots, so a former copy keeps its damage until it rejoins.
A server would also refuse the repair from a source with a newer table. Lifting only that rule would add code that no grant reaches, so it has an expected-failure test instead.
