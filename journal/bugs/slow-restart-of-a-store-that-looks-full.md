# A store that looked full took 24 s to restart

**Found by** `tests/system/store/test_restart_overcounts_space.py`, once, on a loaded machine.

**Symptom.** After a restart of all three servers, a write got no reply within 30 s. Two servers had not finished opening
their stores.

**Cause.** A store that looks more than 90% full [waits for its merges](restart-overcounts-space.md), and read each map page
with its own request although the pages were adjacent. A trace of the test's disk showed about 1,500 reads of 15 ms, over
1,200 of them of one block. The write took 24 s in six of six runs, two of them with the program of `39707b4`, so 4 ms more
per read exceed the timeout. The timeout itself did not recur.

**Wrong guess.** The recent changes to restarted witnesses and to credit. The servers were not yet listening.

**Fix.** A store that is more than 90% full loads up to 16 pages at once, as deferred merges do, and adjacent ones take one
request. The write took 6.6 and 6.9 s. The regression test is unchanged.

**Cost.** Such a store can exceed its limit of concurrent page loads by 15. Its throughput was not measured. Scattered pages
still take one request each.

**Test.** `RecoveryTest.StoreThatLooksFullReadsAdjacentPagesInOneRequest`, which fails without the fix.
