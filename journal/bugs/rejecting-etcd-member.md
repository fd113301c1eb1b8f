# A divergent etcd member stayed unavailable

**Found by** one full test run, in `test_members_agree_after_rebuild`.

**How it showed.** Two members had continued from an old disk. The third returned and logged "failed to publish local member" without
end. No answer was wrong, but the store tolerated no further failure.

**Cause.** The member had committed an index at which the others had another term, or no entry yet. It answers each earlier entry
with its commit index and rejects each later one. The Raft leader showed it as `match: 106, StateProbe` while its own log grew. Such a member
serves no read, so the comparison of contents never saw it. We had blamed `is_divergent`, which ignores a failed read; but a member that is
down fails that read too, so the failure is no evidence.

**Fix.** The config replica beside the Raft leader reads the leader's view from `/debug/vars`. A member is divergent if, for six polls in one term, its
peer port answers that host, it has acknowledged the same index, and it is probed or that index is beyond the leader's log. A majority must have the leader's content.
The existing eviction follows: only once the store is in use, and the member's data is renamed, not deleted.

| Option | Outcome |
|---|---|
| Compare the member's data when it starts | Rejected. The majority keeps one minute of history, and hashes differ after a compaction |
| Evict any member that makes no progress | Rejected. A hung disk or a cut link would cost the cluster a member. The first is not probed, and the second fails the peer request |
| Fill the log until Raft sends a snapshot | Rejected. That overwrites the member's data, which may be the last copy of lost records |

**Cost.** One local request a second on each config host.

**Test.** `test_member_that_rejects_the_raft_log_is_replaced`, for both lengths of the log. The conditional expected failure is gone.

**Later.** If the returning member's log has the later term, [it can be elected](divergent-etcd-leader.md).
