# Billing totals decreased after a deletion

**Found by** an independent tester of the metadata (a model), on real processes.

**How it showed.** Just after a volume was deleted, one reading of `provisioned_gib_hours` was lower than the previous one.

**Cause.** A reading advanced the committed record to the present at its old sizes, also while a later record with
smaller sizes waited for its commit.

**Fix.** The leader advances a reading only to the time of that uncommitted record, and queues one per tenant at a time.
Returning only committed totals was rejected, because an idle zone would have to commit every second.

**Cost.** A total stands still while its commit is pending. A stale answer of a follower can still be ahead.

**Test.** `tests/system/metadata/test_usage_totals_decrease.py`.
