# A later rebuild deleted a volume that had served since

**Found by** an independent tester of the rebuild's fixes (a model), on real processes.

**How it showed.** A forced rebuild missed the servers that remembered a deletion. The operator confirmed that volume, and a guest wrote to it. The servers returned, and it was rightly kept.
The second rebuild, which `status` asked for, then deleted it without a word.

**Cause.** A server's memory of a deletion has no date. The [guard at its return](names-undone-by-rebuilds.md) used `is_rebuilt`, which each rebuild sets again, and the rebuild had no guard.

**Fix.** A deletion is void if the volume's epoch belongs to a later term than that server has heard of. Once the server has returned, its term no longer shows that, so the leader then marks the volume, whose members store
the mark. A rebuild of a current store leaves the volumes that it lists alone.

Having the servers forget the id was rejected: it needs a new message, an acknowledgment before their first command, and the format gate.

**Cost.** If a marked volume is deleted later and etcd is then lost, a remaining replica lists it again.

**Tests.** `OverruledDeletionTest` and `test_second_rebuild_deletes_served_volume.py`.
