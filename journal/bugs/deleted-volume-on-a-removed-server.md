# A removed server brought back a deleted volume

**Found by** the author of [the lists of deletions](rebuild-restored-deleted-volume.md) (a model), in the simulator, and then shown on real processes.

**How it showed.** A server was removed, a volume that it had held was deleted, and 300 other deletions followed. After a loss of etcd's data the server was started, and the rebuild listed the volume again.

**Cause.** A removed server gets no delete order, and the others remembered only their latest deletions. Any old disk has the same effect.

**Fix.** Ids only grow, so the deleted ones form ranges, about one for each live volume at most, however many volumes the zone has ever had. Every 2 s the leader divides these ranges among the servers,
three for each, and sends the shares that have changed. A rebuild treats a volume in a share like one whose deletion that server remembers, with the term of the share, so a volume that
[has served since](rebuild-deleted-a-volume-in-use.md) is kept. The rest of each range becomes tracked, so it outlasts further rebuilds, and a server that returns later deletes its leftover.

| Option | Outcome |
|---|---|
| Each live volume's record carries the range below its id | Rejected. Every deletion would rewrite another volume's record on its members, and a range with no live neighbor has no holder |
| Each delete order carries its range | Rejected. A server is not told when its ranges join, so its set grows with the zone's |
| Ignore a server that the latest list of servers lacks | Rejected. It may hold the last copy of a live volume, and `server add` would bring the bug back |
| Shares of equal length, in order | Rejected. One deletion would shift them all |

**Cost.** Up to 2 KiB in each server's metadata, and one write of it on up to six servers for a deletion. The leader sorts the live ids at most every 2 s, and only after a creation or deletion.

**Limits.** A share holds 500 to 1,000 ranges and omits its highest ones, which needs more replicas than that on each server, with deleted ids between all of them.
A deletion from before the last rebuild by an earlier version is known only if that rebuild has tracked it.

An independent tester (a model) saw in the code that a forced rebuild which missed all three servers of a range forgot it for good, because their next shares replaced it. The leader now tracks
the ids in the share of a returning server, except those that the store lists.

**Tests.** `OldDeletionTest`, `MissedOldDeletionTest` and `test_removed_server_returns_with_deleted_volume.py`.
