# The scrub of a large volume never finished

**Found by** an independent tester of the core (a model).

**How it showed.** Beside 29 small volumes, a flipped bit in the last block of a large one was not found in three intervals.

**Cause.** The leader suspends a long scrub for smaller copies, as it does a backfill, but every grant began at block 0.

**Fix.** The replica keeps a cursor in memory. A scrub also continues past blocks that it has no space to repair, where the
cursor would otherwise stay for ever.

That left a gap, found by code review: a new leader forgets a running scrub, so its next one covered only the rest, and the start waited for two intervals. A scrub
that began in another term now starts again when it reaches the end.

**Cost.** After an election, the rest of an interrupted scrub is read twice.

**Tests.** `ScrubResumesAfterEachSuspension` in `sim/cluster/repair_test.cc`, and `sim/cluster/scrub_test.cc`.
