# Snapshots in the store

A design. Nothing here is built or measured. Its purpose is to check that format 2 can take snapshots without rewriting data.

## Options

| Option | Snapshot | Read | Problem |
|---|---|---|---|
| Copy the page directory and share pages | 1.3 million page records per TiB | One lookup | Too slow for 100 ms. Each snapshot costs a directory in memory and in every checkpoint, and blocks need real reference counts. |
| Keep several versions of a block in one map | Constant | One lookup | Entries would no longer be disjoint, which every page operation assumes |
| Freeze the map as a layer, and start an empty one (chosen) | Constant | One lookup per layer | Deep stacks need a filter |

## Layers

A replica becomes a stack of `BlockMap`s. Only the top one takes commits. A snapshot is a record in the chain's log; when index `s` commits,
the top map becomes the layer for the versions up to `s`. Its deferred entries keep merging, and repairs and backfill still install into it.
Each data location belongs to exactly one layer, so one bit per location remains enough.

- **Read.** Search from the top, and stop at the first entry. A tombstone hides older layers; no entry means "look below".
- **Delete.** Merge the layer with its successor, the smaller into the larger, and release the hidden blocks. These are exactly the blocks that only it held.
- **Changes since a snapshot.** The entries of the layers above it, in time proportional to their number.
- **Backfill and scrub.** Per layer, with today's scans. An entry's version selects its layer.
- **Revert.** Remove the top map and start an empty one on the chosen layer. Layers then form a tree, so each names its parent.
- **Clone.** A replica whose lowest layer names another volume's layer. A layer with several children is not merged. A clone on other servers is a backfill.

## What the format already has

| Need | Present |
|---|---|
| Several maps per volume in a checkpoint | Page records are keyed by a map's ordinal, not by its volume. Removed maps already coexist with a live one. |
| Pages that can change owner | A page names neither volume nor map |
| New records | Entry types have 32 bits. Older programs refuse a higher version in the superblock. |
| A cache key per layer | The entry cache uses the map's id |

Three entry types are to be added: freeze (index, parent), put into a layer, and move a range between layers. The last must be one entry, so
that a crash leaves no location in two layers.

## What must change

- **Merged tombstones.** A complete map joins tombstones across blocks that have no entry. In an upper layer that would hide live data, so only the
  lowest layer may do it. Upper layers fall under the existing limit on the tombstones of an incomplete map.
- **Lost pages.** The lost range of an upper page also hides the blocks below it, until it is repaired from the same layer of another member.
- **Depth.** A sparse layer's page spans many blocks, so a read could load one page per layer. Keeping 90% of the speed with 100 snapshots needs
  a filter per frozen layer, at about 2 bytes per entry for 0.1% false positives. That is 500 MiB per TiB of upper layers and competes with the page cache. This is the main risk.
- **Space.** An overwrite of a frozen block frees nothing, so a full store must treat it as a new block.
- **Limits.** Checkpoint slots are sized at formatting with 1 KiB per replica, and the map area has spare pages for only 512 small maps. Layers must count against both.
