# An idle volume took no snapshot beside a dead member

**Found by** an independent tester of snapshots (a model), on real processes.

**How it showed.** After a host with a member and the config leader had failed, `snapshot create` failed until a guest used the volume.

**Cause.** The admission waited for a heartbeat of every member, and an idle volume keeps an unreachable one.

**Fix.** It skips unreachable members. The request then stalls the chain, which continues without them.

**Cost.** None.

**Test.** `tests/system/commands/test_snapshot_refused_for_unreachable_member.py`.
