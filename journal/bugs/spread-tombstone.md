# A merged tombstone that spread over written blocks

**Found by** an independent tester of replication (a model), after seed 1482728 at `c71fb81` had lost a write.

**How it showed.** A tail near the end of its catch-up paused for 75 ms and was dropped. The guest wrote and trimmed.
After the rejoin that full, healthy replica returned zeroes for 48 acknowledged blocks, and a scrub then erased them on
the other two. No disk had a fault.

## Cause

A merged tombstone has only an upper bound as its version, so a scan selects it for any requested version below that.
The dropped tail fetched its last batch before the grant was cancelled, and installed a tombstone with a version V above
its own commit index c. That was true of the tombstone's range, and the store's interface allowed it. But the replica
was now full, so its store joined the tombstone with its neighbors, under the highest version. The result said "zero as
of V" about blocks of which the replica knew nothing after c. The next backfill discarded their writes in (c, V) as older.

## Fix

Lowering a bound is always allowed. A block whose trim is later than the lowered version gets that trim again, through
the log or the backfill of its gap.

| Option | Result |
|---|---|
| Refuse such a batch | A backfill under a trim load would never end, because the source keeps raising the bound |
| Do not merge above the commit index | Leaves lost entries and page summaries with future versions, each a case to reason about |
| Lower the bound to the commit index | The tester's proposal. It stops new cases, and is what a repair does now |
| Lower it to the highest version that the pass has asked for | Chosen for backfill. It is at most the commit index, and a source that is already affected cannot erase what the destination wrote after its gap |

Lost extents are lowered too. The simulator now checks every install against the commit index.

## Stores that are already affected

Once its commit index has passed V, a replica cannot tell such a tombstone from a true one. Another replica can: if it has
data of version v and covers all of (v, V], no trim came in between. Three rules follow.

- A repair or scrub never replaces data, readable or not, by a merged tombstone. It never needed to.
- Data replaces a merged tombstone if its source covers (v, V]. That was already the rule for lost entries. It applies to
  scrub and backfill, so one scrub restores a block that any member still has.
- The members scrub in a ring. The first test with two affected members never healed: on an idle zone the scheduler gave
  each of the two the other one as its source, every time.

The first rule had no effect at first, as an independent tester of the core (a model) showed with a bit flip at the head:
the install looked up only the entries that were at least as new as a tombstone, so it never saw the data.

What remains: until that scrub an affected replica reads zeroes, and so does a new copy or a map page that is restored from it. A block that
an earlier release has erased on all three members is gone, and nothing marks it.

Seed 50052 of an experimental branch had the same symptom and another cause: a change, since reverted, that let
a damaged page stand for tombstones. That code was never on the main branch.

## Tests

`test_future_tombstone.py` is the tester's case on real processes. `SpreadTombstoneTest` in `sim/cluster/backfill_test.cc`
plants such a tombstone, and `src/chain/range_map_test.cc` covers the lowering.
