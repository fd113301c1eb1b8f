# A former copy was deleted beside members that nobody had read

**Found by** the simulator's damage phase, whose oracle had to excuse it.

**How it showed.** A block that was damaged on every member, unnoticed, was lost when the replica that still had it was deleted.

**Cause.** "Full" says that a replica has received every write, not that it can still read them. A replacement by a new copy
reads every block on the way. Three paths do not: a former member rejoins and displaces another, a third copy is discarded to
make space, and a new leader finds a finished copy of unknown age.

**Options.**

| Option | Verdict |
|---|---|
| Each replica stores the epoch of its last verification | It survives elections, but an epoch can last a year, so "verified in the epoch from which the copy was dropped" proves nothing. A move needs exactly that case to count. |
| A flag for each replica in the scheduler | Built first. When a server returns just as its replacement finishes, the verified replica is the one that leaves, and a scrub follows although the copy has just read all of its source. |
| A flag for each volume in the scheduler | Chosen. No format changes, and a lost flag costs one scrub. |
| Scrub before any deletion | Temporary members and abandoned copies hold only blocks that were written or read during the fault. A 30% cut leaves about 11,000 of them, and their volumes would all be scrubbed before the zone is healed. |

**Fix.** `Volume::is_verified` is set when a replica that lacked index 1 becomes full or a scrub finishes, and cleared while the volume has
no surplus replica. Without it the planner postpones the deletion of former copies and asks for a scrub. Periodic scrubs share a tenth of
the budget at the lowest urgency, which would have delayed a discard on a filling server tenfold, so this one runs like a backfill.
The heal deadline counts its bytes.

**Wrong guess.** Four flow simulations failed, two of them by running out of space, which looked like the price of the rule. The model reported
every gap as [0, 1), so no copy looked new and every move was followed by a scrub. It now reports gaps as servers do, and all four pass
with their limits unchanged.

**Found in review.** A periodic scrub that had begun before the replacement counted as the verification, and a verification resumed at its cursor. A
periodic scrub no longer counts, and `Grant.min_scrub_grant_id` makes the replica repeat a pass that began under an earlier grant.

**What remains.** Damage on every member after that read is damage on every copy, which [the guarantees](../../docs/guarantees.md#limits) state.
The flag is cleared only when the last surplus replica is gone, so one read serves every replacement that overlaps with the first.

**Test.** `FormerCopyOutlastsUndetectedDamageOnEveryMember`. Without the rule, its guest gets EIO. For the earlier scrub:
`ScrubThatBeganBeforeTheReplacementDoesNotVerifyIt` and `VerificationRepeatsTheBlocksOfAnInterruptedScrub`.
