# Recovery misjudged two read errors

**Found by** an independent tester of the store (a model) from reading, and the second by code review.

| Symptom | Cause | Fix |
|---|---|---|
| One unreadable inline block in the log kept a store from opening, although the data area had the block | Recovery required the whole group to be readable | The error counts only for a group that no later one calls settled |
| Read errors of 0.3 s during a start discarded intact uncommitted records, which the tail may have acknowledged | An error was treated like a wrong checksum | The store does not open, as for an unreadable log |

**Cost.** A permanently bad sector under an uncommitted record now costs the store instead of the record.

**Tests.** `InlineBlockIsNeededOnlyUntilItHasSettled` and `ReadErrorDiscardsNoUncommittedRecord` in `src/store/recovery_test.cc`.
