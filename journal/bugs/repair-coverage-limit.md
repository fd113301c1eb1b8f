# A repair reply listed only 9 intervals

**Found by** an independent tester of replication (a model).

**How it showed.** Two members had 11 gaps each, and the third lost a map page. Blocks that both others held read as EIO,
and the backfill then copied the lost entry over their intact copies.

**Cause.** A block replaces a lost entry once the sources together cover the versions between the two. The reply cut the
source's coverage to what fits beside one block in the smallest burst, and kept the oldest intervals, whereas the entry
needs the newest. The source still counted as asked.

**Fix.** A reply under a grant says where its coverage was cut, and the destination fetches the range again for the rest.
Larger replies would have broken the bandwidth budget. A reply to a waiting guest has no grant, and lists everything.

**Cost.** At the lowest rates a damaged range is sent up to 8 times. A source that runs 0.2.0 still cuts its list.

**Tests.** `test_repair_coverage_limit.py`, and `FragmentedCoverageTest` in `sim/cluster/repair_test.cc`.
