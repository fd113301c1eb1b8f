# The ownership model's monitor remembered a write that a rollback had discarded

**Found by** `spec/check.py --full`, in the search with a handover and a rollback.

**How it showed.** The assertion that no outdated client writes failed at depth 46:

1. Clients A and B connect, in that order. B acquires the volume and gets a handover.
2. B's write is applied, its reply is lost, and a rollback discards the write. B has seen nothing that is lost, so it continues.
3. B expires, and A writes.
4. B resends its write, and its handover takes the volume.

**Cause.** The model's monitor, not the product. After step 2 the table is that of a run in which B's write never reached the chain. There
[an earlier client counts as the source](handover-lapsed.md) and the handover stays valid, as `OwnerTable::is_handover_valid` decides and the monitor accepts.
The discarded write had set the monitor's flag `has_met_owner`, which was outside the table and survived the rollback, so the monitor took A for a third client.

**Fix.** The flag is a bit in the table, beside the monitor's other history of writes. No assertion or bound changed. The searches without a rollback
have the same numbers of states as before, and every seeded mistake is still found.

**Test.** That search, which now completes with 9.5 million states.

## Beyond the bounds of `--full`

The monitor's `source` also survives a rollback, and rightly, because a migration is not undone. A search with three clients, `MAX_INDEX=12`, three writes,
one timeout and one rollback, in a copy of the model whose clients never exit, violates the same assertion:

1. The last writer A expires, because X waits to write. Then T connects.
2. A flushes, which completes its migration to T. Only the flush's record says that T may be its target.
3. A rollback discards that record, and records no loss.
4. X writes and leaves. T writes from A's memory.

By the code, the product has this sequence too; it was not run. A's gateway counts the flush's record as a write that it knows of, so step 3 needs the case
[old disks in the window](../../docs/guarantees.md#what-no-system-can-prevent). Every disk and gateway that takes part is then the same as if A had never flushed, and
T must be allowed to write in that run. So nothing was changed.
