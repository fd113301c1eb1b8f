# A disk of an earlier etcd cluster joined the next one

**Found by** an independent tester of the metadata (a model), on real processes.

**How it showed.** etcd was emptied and rebuilt, and one config host then started on a disk from before that. With an
equal Raft term the store split silently, and one replica served a deleted volume as current. With a higher term no
leader was elected. Separately, the runbook's "put it back" made `catena etcd` delete the last copy of the quotas,
credentials and usage.

**Cause.** The token of each founding was the Catena cluster id. etcd derives its cluster and member ids from the token
and the peer URLs, so Raft took the old log for a part of the new history. etcd's clustering guide asks for a unique
token for exactly this reason. A member whose name the cluster did not list had its directory removed.

**Fix.** Each founding has a random nonce in its token. The founders must agree on it without a store:

| Option | Outcome |
|---|---|
| A hash of all founders' nonces | Rejected. A founder that has started etcd no longer serves its nonce, so a slower one could not compute the hash |
| A counter in the deployment files | Rejected. It needs an operator's step after the disks are lost |
| The first replica's nonce, also put into the member names | Chosen. A late founder reads the names from `/members` of one that has started |

A waiting member of version 0.2.0 lists nothing there, and then all found the cluster with the old token. Clusters
that exist keep their ids. The data of a replaced member is renamed instead of deleted. While the running store is empty
or rolled back, the member refuses to start, because the operator is probably putting the right disks back.

**Cost.** The renamed directories stay until the operator deletes them.

**Test.** `tests/system/metadata/test_etcd_disk_of_earlier_cluster.py`.
