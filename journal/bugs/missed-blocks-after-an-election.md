# The drill failed `copied_bytes` because the config leader had changed

**Found by** the [full zone](../reports/full-zone-of-0.4.0.md), where it counted 1.3 GiB of missed blocks instead of about 31 GiB.

**Cause.** The count needs the time of each rejoin. Only the leader that has made the rejoin knows it, and the drill counted nothing for the others.

**Fix.** If the ratio is too high and the leader has changed since the end of the fault, the check is not applicable, and says why. A pass stands, since the count can only be too low.
The count itself is not repaired. Storing the times would add to each of 40,000 commits, only for the drill.

**What remains.** `heal_time` and `fast_heal` use the same count to decide whether they apply, so after such an election they can judge a heal that they should excuse.

**Test.** `MissedBlocksAreUnknownOnlyAfterAnElectionThatFollowsTheFault` in `src/drill/judge_test.cc`.
