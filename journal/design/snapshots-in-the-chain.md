# Snapshots in the chain

## Problem

The store had [layers](store-layers.md), and [a list](using-store-layers.md) of what its callers must do. Nothing used them. A volume
without snapshots had to keep its messages and its path.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How a command reaches the head | A field of `ServerCommands`, whose reports wait for a sync of the whole store | A message of its own. The report follows the commit, which is already durable |
| Several changes in flight | A second table as of the last record, like the owner table | The head keeps one request, and waits until the previous record has committed. A change takes one round trip, and there is one table |
| Credit for a creation | Queue it among the writes, which then wait behind it | It takes a block of the standing credit, and asks for more only while no write does. The members serve one minimum at a time, so two askers would alternate at each round trip |
| Delayed commands | The table's index alone. A revert that was refused for an owner would then apply once that owner has written and left | Each request has a higher number than the last, and a revert names the version of the owner table |
| Outdating the clients of a revert | A case in the owner table | An attachment to nobody, in the record before it |
| Sub-block write to an inherited block | Resend it with the parent's block attached | A fill, and then the write again. Flattening needs fills anyway. A fill changes no read, so it needs no owner and no deduplication |
| Which blocks a fill stores | `find_changes`, which reads no data but counts a lost block as written | A read, which repairs first. For the same reason, a clone's member refuses to list its written blocks where it has damage |
| Damage | A set for each layer, on disk and in the reports | The union on disk and in the reports, so the leader is unchanged. The layers are known only in memory, and a restart suspects all of them |
| A layout that changes under a backfill, scrub or repair | Handle each callback | Begin again at the cursor. One path for the three ways in which it shows |
| Order of the layers in a backfill | Newest first, as planned | Oldest first. At the limit of 64 gaps only the start of a gap can always be closed. A partial member serves no reads, so newer data is of no earlier use |
| The 17th revert | A rollback entry in a chain change | The table names its last forgotten revert. A replica from before it is emptied if another member is full, and is no source of repairs |
| Slots on the other members | A bit in `Commit`, which concurrent creations of several volumes would still race | The leader counts them, and leaves a margin. A store that exceeds its slots by a few keeps working |

## What the simulator found

Its model copies whole views from the committed records, and so shares nothing with the layers. The first 3,000 seeds found only a
mistake of the workload. One of the next 3,000 found a flaw of the design: "the source's layout is not newer" assumes that the
destination will commit that change. A retained replica with the maximum number of gaps may rejoin only after a backfill, and learns
the table only by rejoining. The volume waited forever.

A backfill needs no such rule. Snapshots that the destination has missed lie above all versions that it asks for, so those are in one
layer of the source, or discarded. If the source has merged that layer with the next, it omits blocks that the destination will also
drop. A repair keeps the rule, because "no entry" must refer to the same layer.

## Mutations

Eight mistakes are caught within 150 seeds. Two others passed 1,500 seeds, and are not in the list:

| Mistake | Reason |
|---|---|
| The head reports before the commit | It is harmless: the leader judges by the committed table in the report, and asks again |
| A read ignores an uncommitted revert | The guests are stopped during most reverts. `ReadWaitsForARevertThatTheTailMayHaveCommitted` covers it |

## Figures

| Measurement | Result |
|---|---|
| `catena_storm_sim --servers 60 --capacity 1G --rate 200`, with `--snapshots` 0 and 7 (28,140 snapshots, empty layers); simulated, one run each | Both resume with a p99 of 0.25 to 0.26 s, and heal in 10.0 to 10.3 s |
| The command, on tmpfs at a load of 50; median of 20 | `snapshot create` 85 ms and `revert` 109 ms, against 56 ms for `volume show` |
| 4 KiB rates with none and with 100 snapshots | Not established. The only run had a falling load from other work, and was faster with snapshots |
| Against Ceph; a million snapshots | Not run |

## Weaknesses

The first and the third were removed later: see [the rollback](../bugs/snapshots-after-a-rollback.md) and [the checks](../reports/damage-with-snapshots-and-clones.md).

- A retained replica that was backfilled past a deletion, and is then salvaged, keeps a snapshot that the log had deleted, and that may
  have older blocks. The live volume of such a replica has always had that property.
- A damaged retained replica cannot be repaired from a source with a newer table until it rejoins.
- With snapshots, the simulator lets a block be lost that was intact only on a surplus replica, and changes no table while blocks are
  lost on all copies. It checks no space in a seed that has damaged map pages on all servers.
- `status` estimated what snapshots hold as the smaller of the bytes before the last snapshot and after the first, until
  [the servers counted it](../bugs/snapshots-of-trimmed-blocks.md).
