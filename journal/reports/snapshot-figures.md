# What snapshots and clones cost, on an idle machine

Commit `0004b9da` against `c874eb1` and Ceph 16.2, alternately, three rounds of 2 s per figure. [performance.md](../../docs/performance.md#snapshots-and-clones) has the commands and the targets.

| Figure | Round 1 | 2 | 3 |
|---|---|---|---|
| 4 KiB writes/s on tmpfs: `c874eb1` | 151,311 | 142,273 | 152,415 |
| The same, without snapshots | 128,280 | 127,688 | 132,358 |
| The same, with 100 | 79,195 | 99,449 | 109,573 |
| 4 KiB reads/s on tmpfs: `c874eb1` | 297,011 | 322,096 | 280,614 |
| The same, without snapshots | 281,324 | 294,422 | 277,802 |
| The same, with 100 | 290,321 | 265,801 | 260,636 |
| Writes/s on the disk after a snapshot | 67,318 | 27,739 | 69,497 |
| Ceph, before and after one | 10,448, 10,384 | 15,145, 11,654 | 12,245, 16,486 |
| p99 on the disk before and during the creations, ms | 6.6, 10.5 | 12.6, 11.7 | 6.7, 37.7 |
| p99 before and during the deletions and their 13 s of merges, ms | 10.4, 11.4 | 2.1, 3.6 | 38.8, 10.2 |
| Quiet volume's p99 alone, ms | 1.6 | 3.4 | 2.5 |
| Its ratio in the first storm, at 790 MiB/s, on the same gateway | 17.9 | 6.5 | 11.1 |
| In a later, unpaced one, at 2,470 to 3,000 MiB/s | 3.4 | 1.3 | 1.9 |

## The misses

The profiles are from `perf` on a machine at a load of about 200, with the same scripts and tmpfs, one run each. They show shares and CPU time, not rates.

| Miss | Profile | What stands in the way |
|---|---|---|
| Writes without snapshots, 85% | A write takes 22.4 µs in the gateways and 62.0 in the servers, against 20.9 and 58.6: 6% more. Functions of layers and snapshots have 0.2% of the servers' samples, and the block map 8.8% against 8.9% | It is not the layers. The comparison includes every change since 0.2.1, and no single function has grown much. The other 9% were not found |
| Writes with 100 snapshots, 66% | With 30 snapshots a write took 59.4 µs in the servers, and the block map 7.9%. So the profile did not reproduce the loss | Not found. Right after a snapshot every write takes a new block, and on tmpfs a new page of memory (`post_alloc_hook`, 2%). The rounds differ by 38% |
| Reads, 95% and 89% | None taken. The ranges overlap that of `c874eb1` | Rounds of 2 s cannot resolve 2% |
| 5x Ceph | None taken. The ratios of the rounds are 6.5, 2.4 and 4.2, and that of the medians 5.8 | The shared disk, whose speed changes severalfold between rounds |
| The nightly p99 | None taken | Its baseline varies from 2 to 39 ms on that disk, so the run shows nothing. On tmpfs under load, a deletion had [1.1x](../design/snapshot-merge-pacing.md). It should have run on tmpfs |
| The boot storm | The gateway: 50% kernel, of which 7% copies into sockets; 8% `memmove`; 1% cache lookups | Four times the bandwidth from a warm cache costs the quiet volume far less than the first storm, in which 200 clients also open their volumes and fill the cache. So the start is the suspect, not the copying. The two were not separated |

Each of those rounds had a new cluster. A later run of three rounds on one cluster, at `62c152bf`, had a median of 0.6x (0.5 to 16.4) for the paced storm and 2.9x (1.9 to 3.6) for the unpaced one.
Every round clones a new snapshot, so a cold cache alone does not cause the large ratio. A cluster's first storm may, but the order of those rounds was not recorded.

The earlier creation times of 70 to 131 ms were the load's. `volume show` alone takes 40 of the 61 ms, mostly to start the program and set up TLS.

## A million snapshots

Not run. `catena_storm_sim --servers 60 --volumes-per-server 156 --volume-blocks 4 --capacity 2G --rate 100 --fault 5` has 9,360 volumes. With `--snapshots 7` (65,520, with empty layers)
the volumes resume with a p99 of 0.27 s against 0.36 s without, and heal in 13.3 against 13.0 s; one run each. That run took 92 s and 1.3 GB, so 140,000 volumes need about 25 minutes and 19 GB.
The simulator models the config service's processor time, so it does not show what a larger record costs there.
