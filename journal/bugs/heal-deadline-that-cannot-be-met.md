# The status kept a heal deadline that it could not meet

**Found by** an independent tester (a model), except for the last row, which was a known issue.

| Case | Cause | Change |
|---|---|---|
| A guest fills its volume during `replace_delay`. The status showed "MISSED by 35s" on idle machines | The estimate was made once, at the crash | It is repeated every 5 s until the hold-downs end, and once then |
| A server returns after its replacement. The deadline was always 30 s | The scrub that precedes the deletion of a former copy was not counted, and showed no progress until it ended | Both count it. A scrub reports no progress, so it is assumed to use its rate |
| Six servers in three racks lose one. The heal took 167 s against a deadline of 134 s | The estimate spread the new copies over all servers, although only one rack takes them | `UnplacedCopies` follows the placement's preference for other rows, racks and hosts |
| Slow disks, slow chain changes, undetected damage, or many tombstones under a small budget | The estimate assumes that the budgets bind | While the rate over 10 s would miss the deadline, the status gives none, and has `withdrawn_heal_deadline` instead |

The metric keeps the withdrawn time, so `CatenaHealDeadlineMissed` fires as before. The drill and the audit still hold a heal to the first deadline.

## What remains

A deadline that is published before the slowness shows is still missed. It is withdrawn at the first measurement that shows it, or when it is reached.

| Option | Why not |
|---|---|
| Publish none until a rate has been measured | Most heals end within one measurement, and a hold-down has nothing to measure, so the usual fault would have no stated time |
| Publish a later one from the measured rate | It would move whenever it is about to be missed, and so promise nothing |
| Stop yielding to guests when behind | The cases are those in which guests already suffer |
| Retry at once after a damaged block | Each of 800 bad blocks costs 260 ms: 250 ms of backoff, beside 210 ms for the repair. By those figures that halves the time, and the time still grows with damage that nobody knows. Not built |

**Tests.** The `Deadline` tests of `src/recovery/simulation/heal_progress_test.cc`, `StatusGivesNoDeadlineThatSlowDisksWouldMiss`, and for what remains
`HealDeadlineIsPublishedBeforeSlowChainChangesShow`.

## The withdrawal hid every miss

A reviewer (a model) noticed that each deadline is withdrawn just before it passes. "MISSED by", its warning and the dashboard's figure had become unreachable, and a test that forbids them could no longer fail.
They now follow the withdrawn deadline once it has passed. `WithdrawnDeadlineIsReportedAsMissedOnceItHasPassed` checks the text.
