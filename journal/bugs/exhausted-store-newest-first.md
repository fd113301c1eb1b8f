# A store that 0.3.0 had filled stayed full if its snapshots were deleted newest first

**Found by** an independent tester of the store's limits (a model).

**How it showed.** Trims above two snapshots had used every page location. After the newer snapshot and then the older one were deleted, the servers still had 0% free.

**Cause.** The first deletion merged the open layer into the middle one, which must keep its tombstones. Its new pages were only half full, so they used up the pages that
the move had freed, and the moved entries filled the overlay's whole allowance. The second deletion could have discarded those tombstones, but had no allowance left for its first move.

**Fix.** In such a store, a merge into a map that keeps its tombstones stops at half of the allowance. A blocked merge starts again at the lowest upper map, which empties that overlay first.

**Cost.** None in a store that has a free page location.

**Test.** `test_exhausted_store_with_two_snapshots.py`, on stores that 0.3.0 has filled. A unit test with three snapshots passed without the fix too, and was dropped.
