# An interrupted repair left its sources marked as asked

**Found by** an independent tester of replication (a model).

**How it showed.** A member with a lost map page paused for 3.5 s while a repair reply was in transit. A block that both other
members held was then erased on them by their backfill.

**Cause.** An answer can lower the version of a lost entry, after which an earlier source may be able to replace it. The list
of asked sources was therefore cleared, but only in the verification after the install. The grant expired between the two.
The next grant saw no change, so every source counted as asked, and the leader allowed the lost entry to be copied.

**Fix.** A repair that ends with an unverified install clears the list. The same mistake had two more forms. The install of an
ended repair could take effect after the next one had read the map, so a repair now starts with a sync. And a guest's repair
could clear the list while a granted one was running, which then added its source on outdated grounds, so clearing the list
now voids the repairs in progress.

The scheduler took a shorter list for a lack of progress, and backed off. It now looks for a newly asked source.

**Test.** `test_interrupted_repair.py`.
