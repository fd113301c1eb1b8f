# `status` advised commands that did not apply

**Found by** a model that followed the manual on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| After `config restore`, it advised `credential resume --all`, which was refused | The advice ignored that revocations may be lost | It then advises `credential list`, and a decision for each identity |
| With two etcd members stopped, it advised starting the third, which ran | A member without a leader counted as one that does not answer | That member "runs, but has no leader". Its `etcd_state` is still `unavailable` |

**Tests.** `test_running_member_without_a_quorum_is_not_reported_as_stopped`, and the test of a restore in `test_volume_attributes.py`.
