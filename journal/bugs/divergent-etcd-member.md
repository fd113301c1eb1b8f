# One etcd member stayed divergent, and its replica led on it

**Found by** an independent tester of the metadata (a model), on real processes.

**How it showed.** One member lagged, a second had a commit, and the third returned on an old disk. The first and
third formed a quorum, the rollback was detected, and the store was rebuilt. The second member then rejoined as a
voter. After a restart its config replica became the leader and listed a deleted volume as current.

**Cause.** The old disk voted twice in one Raft term, so two different logs matched by term and index. The second
member applied the later entries to other content. Each of Catena's commits compares the `leader` key, so they all failed
there, while a campaign on its content succeeded there alone. Nothing compared the members.

**Fix.** A campaign compares the value of `leader`, which has a nonce, instead of its revision, which two histories can
share. Equal values then mean equal histories. A replica accepts a loaded state, and its own election, only if a
majority of the members have that value at that revision. The replica monitor removes a member that contradicts a
majority in three polls, once the store is no longer marked as rolled back. Its data is kept under another name.

| Option | Outcome |
|---|---|
| Keep a member on an old disk from voting | Impossible without a quorum to ask, which is the case in which it matters |
| etcd's corruption check | Not tried. Its alarm stops every write of the cluster, and its flags are experimental in 3.4 and 3.5 |
| Only report the member | Rejected. Its replica could lead before anyone reads the report, and the store would tolerate no further failure |
| Linearizable reads for the confirmation | Rejected. They wait for syncs. A member that has applied the value is proof enough |

**Cost.** An election and a load take two more reads. The previous leader's member is asked last, since it is the
most likely to be paused. A replica must reach a majority of the members' client ports, not only its own.

**Test.** `test_members_agree_after_rebuild` in `tests/system/metadata/test_etcd_members_diverge.py`.

If the two histories differ in their Raft terms, the member applies nothing: see [rejecting-etcd-member.md](rejecting-etcd-member.md).
