# Three old disks recorded no rollback

**Found by** a test of the freshness stamps' 2 s window.

**How it showed.** All three members resumed on copies that no stamp told from their disks. One later returned on its original. It counted as
merely behind, so the replicas differed and no loss was reported.

**Cause.** A change was taken as proven when every member was a witness. But a restarted witness proves nothing about another copy of its disk.

**Fix.** Every change without a witness that kept running records a rollback. That deletes a condition.

**Cost.** Each power loss adds a rollback to every volume, and so does each abandoned attempt. The record holds eight, and a
[merge](merged-rollbacks.md) makes a replica from between the two divergent. So attempts of one change, between which no epoch was active, are
merged first. The newest rollback is never merged across an active epoch: 1 seed of 12,000 showed that this gives running clients a false `EIO`.
A disk that is no retained replica and returns after nine restarts of its whole chain can still cause a false report of a loss.

**Tests.** `test_old_disks_in_the_window_lose_writes_and_a_current_disk_reports_it[three_old]`, `RollbackTest.RepeatedAttemptsOfOneChangeAreMergedFirst`.
`LeavingMemberIsTheSourceOfALongerLogIfTheOthersHaveRestarted` asserted the old rule, and now asserts the rollback's index.
