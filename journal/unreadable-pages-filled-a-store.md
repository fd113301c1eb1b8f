# The repair of unreadable map pages filled a store for good

**Found by** an independent tester of the core (a model).

**How it showed.** With bad sectors under 30% of its map pages, a store went from 84% to over 100% full. The repair never ended, and
guests got ENOSPC. Version 0.2.0 passes.

**Cause.** Since `76c5a71` an unreadable page is kept. Its blocks cannot be told from those of the dropped pages, so no sweep frees
anything until the last such page is repaired, which needed that space.

**Fix.** A repair that lacks space treats the page as lost, if its source has supplied intact blocks of it and covers all of its writes.
The blocks of a dropped page become [space for its repair](repair-used-the-reserve.md) only after the sweep; the first version of that
rule wrongly assumed that the drop frees them.

**Cost.** On a server at the reserve, a page whose read errors would have ended is copied from another member. A page that no replica
can supply still blocks the sweep.

**Tests.** `RepairSpaceTest` in `src/store/read_error_test.cc`.
