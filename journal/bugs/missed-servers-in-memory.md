# What a forced rebuild had missed was known only in parts

**Found by** independent testers of the core, of clones and of the tools (models), on real processes, and by code review.

**How it showed.** All but the last case needed `config rebuild --force`.

| Case | Result |
|---|---|
| The missed servers returned, failed again, and the leader changed | The volume continued from a former member, or the hidden parent of a missed clone was freed |
| A parent was deleted while all of its servers were missed | It was destroyed and not hidden, because nobody had reported its snapshots |
| The restored store held a creation at epoch 0 | The volume was placed anew, and its real replicas were deleted |
| One member of the latest chain was missed, and the other, outside the adopted chain, was blank | The volume continued from a former member |
| Both members of the latest chain started on blank disks, before the rebuild or after it had missed them | The volume continued from a former member |

**Cause.** Three things said what was missed: a flag until the server registered, a volume id in its record afterwards, and a set in the leader's memory.
Each guard read another subset. Two guards also took silence for an answer: no snapshot summary, and no activation.

**Fix.** `catalog/missed_servers.h` has the one predicate, over the servers' records, and the set is gone. A reported later epoch is committed in its volume's record, so it
also outlasts the disks that reported it. A disk without a config revision, or other than the one that the store or an activation names, is recorded as blank and counts among the servers that cannot tell.
A missed server stays missed on a blank disk. That disk's stamps made the original stale, so its volumes then needed `--accept-loss`. Not recording them was tried and undone: a tester showed that old
copies of the blank disk then passed as fresh (`test_old_disks_of_missed_servers.py`). [A later fix](blank-disk-outdated-the-original.md) serves both.
The first version also counted a member's disk that was replaced after it had reported, as release 0.3.0 does. A tester showed that one disk replacement then stopped a healthy volume, any time after
a forced rebuild (`test_disk_replacement_after_forced_rebuild.py`). Release 0.3.0 records no blank disk, so finish a rebuild before upgrading.

| Option | Why not |
|---|---|
| List all missed volumes in the server's record | Up to 64 KB a record, and the knowledge would end with that server's disk |
| Wait whenever one member is missing | It is the only complete rule, but one dead server at a rebuild would then need `--accept-loss` for each of its volumes, and stop their guests |
| Count blank disks outside the chain also when no server is missing | With 5% of the disks lost, 14% of the volumes would need `--accept-loss`, for a chain whose every disk is gone |
| Keep on each disk the revision since which it exists | Every server added or repaired since a volume's last change would count as blank |

**Cost.** Volumes now wait if one member is missing and any server of the zone is blank, or if two members are blank. While a server is missed, deleting an unavailable
volume from before the rebuild keeps its name and space. Two missed servers that get new disks need a second rebuild.

**What remains.** The blank member of the latest chain may have been commanded by the lost store's leader, with no record naming its former disk. Nothing then tells it from a server that never held the volume.
`test_volume_waits_for_the_missed_member_beside_a_disk_that_has_registered` is its expected failure: the volume serves the older block.

**Tests.** `MissedChainTest`, `UnfinishedCreationOfARestoredStoreIsNotPlacedAnew`, and in `tests/system/rebuild/`: `test_new_leader_forgets_missed_chain.py`,
`test_election_after_forced_rebuild_deletes_parent.py`, `test_deletion_after_forced_rebuild_destroys_clone.py`, `test_forced_rebuild_recreates_volume.py`,
`test_blank_disks_resume_former_member.py`, `test_blank_start_deletes_parent.py` and `test_forced_rebuild_after_disk_loss.py`. In `RandomRebuildTest`, missed servers now return, fail again and meet elections, and no loss may be recorded.
