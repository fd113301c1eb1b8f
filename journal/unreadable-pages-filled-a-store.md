# The repair of unreadable map pages filled a store for good

**Found by** an independent tester of the core (a model).

**How it showed.** With bad sectors under 30% of its map pages, a store went from 84% to over 100% full. The repair never ended, and
guests got ENOSPC. Version 0.2.0 passes.

**Cause.** Since `76c5a71` an unreadable page is kept. Its blocks cannot be told from those of the dropped pages, so no sweep frees
anything until the last such page is repaired, which needed that space.

**Fix.** A granted repair that lacks space treats the page as lost, once its source has returned every current block of it intact,
and only beside two other copies: with one, the tester lost data by destroying the source before the blocks were copied again.
Those copies must be undamaged: another tester made two servers give up the same pages, and lost data with the third disk.
The blocks of a dropped page become [space for its repair](repair-used-the-reserve.md) only after the sweep; the first version of that
rule wrongly assumed that the drop frees them.

**A failed attempt.** `81ef7eb` gave a page up once a source that covered its writes had supplied one block. An independent tester (a model)
lost 13 MiB that way, with transient read errors on one server at a time: coverage says that the source has seen the writes, not that it
can read them. The same tester found that a partly repaired page that became readable took away the space of other pages.

**Cost.** On a server at the reserve, a page whose read errors would have ended is copied from another member. A page that no replica
can supply still blocks the sweep.

**Tests.** `RepairSpaceTest` in `src/store/read_error_test.cc`, and `sim/cluster/unreadable_page_test.cc`.
