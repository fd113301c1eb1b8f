# The simulator's damage and full-disk phases with snapshots and clones

Three checks had become looser when snapshots were added, and clones ran only on intact, roomy disks.

| Check | Before | Now |
|---|---|---|
| `EIO` in the live volume or a snapshot | For a block that any layer had lost | Only if the view reads that layer for the block: it is not above the view, and the block's version is not above it |
| A block that only a surplus replica has | Always allowed to be lost if the volume had a snapshot | As without snapshots. A report names no layer, so it is no evidence for a block that the member has lost in two |
| Table changes in the damage phase | None | Creations and deletions. Reverts stay out, because the guests' checker cannot take lost blocks back |
| A clone's or snapshot's creation fails with `kNoSpace` | Always accepted | Only the slot error, and only if the records and logs account for the slots. On full disks, also a lack of space |
| Slots after healing | Not checked | At most one for the server, and one for each replica and snapshot |
| Clones with damage | None | An image and two generations exist before the damage. A block may fail only if the clone, or an ancestor from which it inherits the block, may lose it |
| Clones on full disks | None | The same family. After a refused write each sector is old or new, and stays so |

A wrong guess: the first slot check allowed two for each snapshot, as the docs said. The scripted test fitted 20 snapshots where it expected 10. A snapshot takes one, and a
second only while its layer merges.

## What the new checks found

Two of the first 1,500 seeds had `EIO` for a block that was recoverable layer by layer. One copy had lost the page of the upper layer, which had no entry for the block.
The others had lost the block in the lower layer. Then the snapshot between them was deleted, before the repair. From then on the two layers are one, and
no copy can read the block.

The obvious fix is to drop the upper lost entry once a source has shown that the upper layer never had the block. It is unsafe: a backfill skips a block that a lost
entry hides, so the lowest map may be outdated, and an `EIO` would become old data. Delaying the deletion does not help either, because the page in the failing seed was found damaged only afterwards.
It takes damage to the same block on every copy, so it stays a known issue, with an expected-failure test in the store.

The check therefore follows deletions: once one has committed, a copy counts as having a block only if it can read it through both layers. Until then the rule for each layer applies.
The clones' allowance is fixed at the time of the damage, so it assumes every later deletion.
