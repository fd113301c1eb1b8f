# A tenant could exceed its quota, and take every replica slot without any

**Found by** an independent tester of tenants (a model).

| How it showed | Cause | Fix |
|---|---|---|
| With a quota of 1 MiB, empty snapshots took all slots, and other tenants could create nothing | A slot costs no quota, and was limited only for each server | A tenant's token gets no more slots than remain free |
| The refusals named servers, which a tenant must not see | Responses were filtered, but errors were not | The same place replaces the ids in an error |
| Eight concurrent snapshots passed a quota with room for one | The check reserved nothing until the chain had reported | A planned snapshot reserves its bytes until then |
| A new leader admitted a volume beyond the quota while another's servers were down | The snapshots' bytes were only in the leader's memory | The volume's record has them as of the last snapshot command |

An independent tester of the fix (a model) found three gaps in the share of volumes: a tenant's first request was exempt for any count, its snapshots did not count, and drained
servers' slots counted as free. `test_tenant_exceeds_slot_share.py` covers them.

**Options.** Charging 256 KiB of quota for a slot fits small servers only: one of 7 TB has a slot for each 107 MB. A fixed number for each tenant is too high for a small zone
or too low for a large one. Refusing every creation while a volume is unreported would let one fault block a tenant.

**Cost.** A snapshot command on a server that is half used passes over its replicas. Each further tenant can still take half of the rest, and the operator has no limit.
The record is too high while a deleted snapshot's merge is unreported, and absent until the first snapshot command after the upgrade.

**Tests.** `ConcurrentSnapshotsStayWithinTheQuota`, `test_tenant_exhausts_replica_slots.py`, `test_concurrent_snapshots_exceed_quota.py` and `test_new_leader_forgets_snapshot_quota.py`.
