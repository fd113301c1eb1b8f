# Layers in the store

## Problem

A snapshot must cost nothing to take, and its deletion must free exactly the blocks that only it held, in a full store. The page area
and the checkpoint slots are fixed when a store is formatted, and a commit never reads the entry that it replaces. A volume without
snapshots must keep its path.

So a replica is a stack of ordinary block maps, one for the versions between two snapshots. [The format](../../docs/disk-format.md#layers)
has the rules, and [another entry](using-store-layers.md) what callers must do.

| Rejected before any code | Reason |
|---|---|
| Copy-on-write pages | One random write can copy a page, and the page area cannot grow |
| One map keyed by block and version | A commit does not read the old entry, so the decision to retain it would come late and out of order |
| A reference count for each block | The counts are a bitmap, in memory and in the checkpoint |

All figures below are counts from the real store on a simulated disk: a volume of 200,000 blocks, 100 snapshots with 2,000 random
writes after each, and a cache of 64 pages, so that nearly every lookup misses. They are no measurement of speed.

## Reads: the index

| Disk requests for pages | Without the index | With it | No snapshot |
|---|---|---|---|
| 4 KiB, live volume | 59.6 | 0.96 | 0.93 |
| 256 KiB, live volume | 99.7, in sequence | 32.0, in parallel | 0.96 |
| 4 KiB, newest snapshot | 60.6 | 1.40 | |
| 4 KiB, 10th newest | 58.5 | 5.8 | |
| 4 KiB, 50th newest | 39.5 | 17.5 | |
| 4 KiB, oldest | 0.95 | 0.95 | |

The index names only the highest map of a block. An old snapshot of a block that was written later is therefore searched layer by
layer. A list of maps for each block would cure that for several times the memory; backups and clones mostly read a new snapshot.

| Question | Options | Choice |
|---|---|---|
| Memory | One byte for each block is 256 MiB per TiB of *address space*. One write in each 16 MiB of a thin volume would cost as much memory as data | One budget for the store, 256 MiB per TiB of capacity. A range without memory gets its highest bound, which costs only time. Runs of chunks share one entry, so a trim of 16 TiB takes 32 bytes |
| What a byte means | The position in the stack changes with each deletion, and renumbering touches 256 MiB per TiB | A code in a table of first versions. The merge lowers the bytes of what it moves, and a freed code is reused only for a higher version, so a forgotten byte is still an upper bound |
| After a restart | A flag for "not yet valid" beside the bounds | No flag: every block starts at the highest map, and the builder lowers range after range. The same pass follows a revert |
| Order of the rebuild | The replicas in turn, without pins: 7,671 requests, because each step loaded a page of each layer again | One replica at a time, keeping its pages: 1,361 requests |

## Deletion: the merge

| Question | Options | Choice |
|---|---|---|
| Logged or not | Like the merge of an overlay, it could be repeated after a crash. But writes meanwhile must erase upper entries, so replay has to see the same maps | Logged: 20 bytes for each moved entry. Recovery must not verify a move's data, which may be damaged without the group being torn |
| Ownership of a moved block | A second path that takes an entry out of a page without releasing it | The live merge adds one reference in the allocator, and then runs exactly the code of the replay, whose hole releases it |
| Used space during a step | A hole that waits in the overlay counts up to 204 blocks twice, which a full store would show as ENOSPC | A step runs only on loaded pages, and merges its holes at once. A test watches that the used blocks never rise |
| Lost entries | Moving them would let every merge finish. But one page of a sparse layer can span the whole volume, so the move would free most of the lower data, and the repair would need as much free space | They stay, and the merge tries again each second. A repair over hidden data counts as an overwrite |
| End of a merge | After one pass. Wrong: a page that is damaged behind the cursor becomes a lost entry, that entry makes a backfill skip a block, and removing the map would show the older one | Only when the map has no entry and no damaged page |
| Direction | The smaller map into the larger | Always down, so that the base map exists forever and a checkpoint can create it with its replica. The price: deleting the snapshot of an empty volume moves every entry |

| Deletion | Blocks freed | Page reads | Disk writes |
|---|---|---|---|
| The oldest of 100 | 1,994 | 875 | 26 |
| The other 99 at once | 197,041 | 6,026 | 1,343 |

A write during a merge must erase its block from every upper map, and each hole costs a page read and a page write. That was
100 holes for each write after all snapshots were deleted at once. Writing into the highest map instead needs none, but an
overwrite would then free nothing in a full store. So a write skips the maps above its block's bound, and lowers that bound:

| Holes for each of the first 2,000 writes | Before | Uniform writes | 90% to 200 blocks |
|---|---|---|---|
| 200 writes in each layer | 100 | 5.1 | 10.0 |
| 2,000 writes in each layer | 100 | 37.6 | 10.4 |

A merge runs one step of about one page in each iteration of the loop, and only while at most 1,024 of its entries wait for their
pages. It has no other pacing, and its effect on guests' latency is not measured.

## Smaller decisions

- **The new layout applies first, and then the records.** The other order needs one call for each change, and cannot serve a member
  that skips over several. With this one, a record of a reverted range is simply released.
- **A damaged page of a merging layer** gets the layer's highest committed version once, when the damage is found. Computing it at each
  lookup was the first idea; under writes the version would have risen faster than any repair could cover it.
- **The index is raised at that moment too,** not when the lost entries are logged. In between, they already make an install skip blocks.
- **A record without a range may carry one block.** A snapshot's name does not fit into the 40 bytes of a tag, and `config rebuild` needs it.
- **Tombstones of an upper layer merge only to avoid a split.** A page's summary cannot show whether they are adjacent, so the
  background would visit such a page forever.

## Cost without snapshots

Instructions under callgrind for one random request of 4 KiB, with cached pages, including the simulated disk:

| | Before | One layer | 100 snapshots |
|---|---|---|---|
| Append and commit | 5,937 | 6,106 | 6,911 |
| Read | 16,808 | 17,153 | 17,697 |

The disk requests and the bytes that a commit logs are unchanged.

## Tests

`layer_crash_test.cc` replicates one log to four replicas in two stores, through the real `scan` and `install`, with crashes, torn writes,
stale and partial sources, damaged and unreadable pages, a full data area and a full page area. It compares every view, allocation,
list of changes, block count and digest with the log. It found [one old bug](../bugs/page-joins-evicted-before-their-turn.md). Under
valgrind it found a new one: a timer that outlived the store freed an index, which updated the store's memory budget.

| Check | Result |
|---|---|
| 4,000 further seeds of each of its four variants | No failure of the store. One seed exposed a wait in the test that did not advance the store's clock |
| The 27 mistakes of `sim/mutations/store_mutations.toml` | All caught, 26 of them within the default 40 seeds. `repair_ignores_gaps_of_its_source` needs up to 400 |
| `store_fuzzer` with layers, under AddressSanitizer and UndefinedBehaviorSanitizer | 258,984 inputs, no report |

The model never forgets a discarded interval, and has no rollbacks. One scripted test covers the former.
