# Damage that a merge finds makes a returning member lose its intact blocks

**Open.** **Found by** the simulator: seeds 61059595, 61106841 and 61113231 on commit `7c1e1691`, the first two also on `f81a96cb`. Seed 61196771 has the same pattern. It was not shown on real processes.

**How it showed.** A read got `EIO` for a block that one member had intact. In a scripted test, 612 of 1,000 blocks ended as lost on all three members, and were reported as lost.

**Trigger.** Both other members have damaged map pages for the same blocks, which nobody has read yet. The third is down while a snapshot is deleted, or misses a later write before the merge has found the damage.

**Cause.** A damaged page is normally lost up to its own highest version, which the returning member covers. In a layer that is being merged, it is lost up to the layer's highest committed version (`LayerStack::handle_damaged_page`),
because it hides newer writes in the lowest map. The returning member has missed that version, so it cannot prove that its blocks are the latest. Once every holder has been asked, its backfill copies the lost range over them.

| Option | Why it was not built |
|---|---|
| Count a missed snapshot record as covered | It would cure the first seed, in which the deletion is the only missed record, but not the test, which also misses a write |
| Keep the page's own version, and let the lowest map's newer entries show through | The real fix. It changes the lookup and the merge of layers, where a mistake returns old data, and needs the store's crash model |
| Let the backfill refuse such a range | The blocks survive, but the member never becomes full, and no command reads them |

No fix was tried in code.

**Tests.** `UnnoticedPageDamageTest`: `KnownIssueSnapshotDeletionLosesTheIntactBlocksOfAReturningMember` asserts the loss, and the same faults without the deletion lose nothing.
Drafts in which the upper layer had few writes lost nothing either: the merge ended without reading a damaged page.
