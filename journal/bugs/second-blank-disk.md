# A second blank disk made a missed server's original stale

**Found by** an independent tester of [the fix for the first blank disk](blank-disk-outdated-the-original.md) (a model), on real processes.

**How it showed.** Servers that a forced rebuild had missed started twice on blank disks, and then on their originals. Their volumes had every write, but needed `--accept-loss`.

**Cause.** The second blank disk replaced a recorded one, which cleared `unrecorded_end`. The original's stamp was then below the record, with no excuse.

**Fix.** A blank disk takes `unrecorded_end` over from the record. It says nothing new about the disks from before the rebuild. A disk with a stamp still clears the value: it may be the original, whose old copies
must then be stale. `spec/freshness.pml` now has the loss of a disk. It finds the bug (`SECOND_BLANK_DISK_OUTDATES_UNRECORDED_ONE`), and no violation with the fix.

We expected the model to reject carrying the value over for every disk. It found no violation with three restarts and one epoch, so that is no seeded mistake. The code keeps the stricter rule.

**Cost.** None.

**Test.** `test_two_blank_starts_outdate_original.py`, which was expected to fail.
