# The advice for lost blocks destroyed intact ones

**Found by** an independent tester of the tools (a model), on real processes.

**How it showed.** 100 blocks were damaged on every copy. `lost_ranges` covered 5,954 blocks, of which 5,854 read correctly. The status said that they read as EIO,
and the runbook said to overwrite or trim the ranges.

**Cause.** A replica keeps 32 damaged ranges in its metadata slot, and joins the closest ones beyond that. The advice took the ranges for exact.

**Fix.** The status and the runbook say to read each block first. The list does not show whether it was joined, since overwrites shorten it and the members' lists
are intersected, so the status says this for any range of several blocks. The ranges stay inexact: an exact list has no bound.

**Not reproduced.** The joined lists of different damage could overlap and report a loss that repairs then withdraw. With 100 and 600 different bad blocks on each member, none was reported.

**Test.** `DamageReportTest.JoinedRangesAreNotReportedAsWhollyUnreadable`.
