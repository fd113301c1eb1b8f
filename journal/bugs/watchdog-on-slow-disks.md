# The Raft watchdog added syncs to slow disks

**Found by** an independent tester of the config service (a model), as a lead.

**How it showed.** With etcd's syncs delayed by 550 to 750 ms, etcd held elections of its own in 4 of 12 runs of 30 s, against 1 of 13 before the
[watchdog](etcd-leader-loses-large-packets.md). Our repetition gave 3 of 24 against 2 of 24, so more elections are not proven. The watchdog ordered none. But the log did grow faster:

| Raft entries in 30 s, one run each on a loaded machine | 550 ms | 650 ms | 750 ms |
|---|---|---|---|
| Without the watchdog | 30 | 29 | 24 |
| With it | 44 | 46 | 33 |
| Fixed | 30 | 29 | 18 and 28 |

**Cause.** After 1 s without a commit, each follower made an empty proposal, and only then checked with a read whether the disks were slow.

**Fix.** It reads first, and proposes only if the read is fast or 6 s have passed. The read after the proposal stays, because a log that was idle has fast reads on slow disks too.

**Cost.** One more read before each proposal.

**Test.** `RaftWatchdogTest.SlowDisksGetNoProposalBeforeTheLongTimeout`.
