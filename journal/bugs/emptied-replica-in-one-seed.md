# A replica was emptied without an order, in one seed

**Found by** the simulator: seed 636 of `d4e5c83c` with two commits that had not landed.

**How it showed.** A former member had been backfilled while it was outside the chain. At the `Prepare` of its rejoin it logged "is emptied: its log through index=87 holds discarded writes",
which I5 forbids without an operator's rollback. The chain had a full member, so no data was lost.

**Cause.** Not confirmed. That tree had the first version of the rule that copies a replica anew if a rollback has discarded its backfill's source (`a48d4ba2`). It made a needless copy in seed 1338 too,
which `98173c2a` fixed. Nobody replayed seed 636 with only that commit added.

**Test.** None of its own. Seeds 1 to 3,000 have passed on later commits, which have other histories.
