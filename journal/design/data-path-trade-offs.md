# Trade-offs of the data path

Each alternative was built as a patch of a few lines and measured alternately with the default, by
`bench/compare.py` on an otherwise idle 32-core virtual machine: 6 servers, 8 volumes of 64 MiB, median
of three rounds. Polling has [its own entry](adaptive-polling.md).

## Cut-through or store-and-forward

The alternative forwards a record in the callback of the local sync, in `Replicator::append`.

| | Cut-through | Store-and-forward |
|---|---|---|
| Write, depth 1, p50 / p99 | 352 / 721 µs | 770 / 1,786 µs |
| One volume at depth 16 | 19,100 writes/s | 9,600 writes/s |

Three disk writes in series cost twice as much as three in parallel, not three times, because all
servers share one disk here. Cut-through is the default. Store-and-forward needs fewer messages, and is
kept as a setting ([lone writes](lone-write-cost.md)).

## Reads from the last full member or from any

The alternative picks a random member in `ReadWindow::get_route`. On tmpfs:

| | Last member | Random member |
|---|---|---|
| 8 volumes at depth 32 | 795,000 reads/s at 7 µs of CPU | 619,000 at 10 µs |
| One volume at depth 64 | 181,000 reads/s | 184,000 |

Spreading reads splits each batch over three connections and triples the lease traffic, and one
volume is limited by its single NBD connection anyway. The gateway keeps reading from the last member,
and uses the others only when it fails. With a separate disk per server, a single volume could gain
from three disks; that was not measured.

## Threads

| Gateways of 4 threads each, on tmpfs | Writes/s | Reads/s |
|---|---|---|
| 1 | 268,000 | 528,000 |
| 1, an identical second cluster | 273,000 | 469,000 |
| 8 | 260,000 | 795,000 |

The first row was meant to have one thread, but the default had become four. So the pair shows only
that identical clusters can differ by 12%. [The gateway's entry](gateway-threads-and-reads.md) compares
thread counts. One gateway carries the whole write load of six servers.

### One or several threads per server

Commit `dab4c20` holds a prototype that moves the sockets and TLS, about half of a saturated server's
time, to a second thread. Messages cross in one batch per loop iteration, and buffers have atomic
reference counts. On tmpfs, three alternating rounds:

| | One thread | With a network thread |
|---|---|---|
| Writes/s | 321,000 at 18 µs of CPU | 271,000 at 42 µs |
| Reads/s | 920,000 at 7 µs | 739,000 at 15 µs |
| Write at depth 1, p50 / p99 | 95 / 186 µs | 112 / 215 µs |
| Writes/s with TLS | 173,000 at 35 µs | 167,000 at 71 µs |
| A lone write with TLS, p50 and CPU | 655 µs, 472 µs | 885 µs, 780 µs |

The guess was that TLS at least would gain. It did not: each server adds two queues to a closed loop of
fixed depth, and every payload moves between two cores. The left column already pays for the atomic counts;
without them the same run gave 370,000 writes/s, though not alternately.

One thread stays. It applies about 170,000 replica writes per second, over a hundred times the zone's
average per server. The other way to use more cores, a partition of the volumes and the store per thread,
is the same as several servers per machine, which needs no code.

## Commits in flight

| Groups in flight per store | Write, depth 1, p50 | One volume at depth 16 | 8 volumes at depth 32 |
|---|---|---|---|
| 1 | 369 µs | 20,800 writes/s | 84,900 |
| 2 | 352 | 19,100 | 85,000 |
| 4 | 356 | 17,000 | 81,400 |

More groups make smaller batches, and the disk's cost is per request. A later run changed the settings on
one running cluster; all three rounds are shown, in thousands of writes/s:

| Groups in flight | Inline data goes to the data area every | One volume at depth 16 | 8 volumes at depth 32 |
|---|---|---|---|
| 2 | 16 blocks | 21.2, 23.6, 24.4 | 67, 52, 63 |
| 1 | 16 blocks | 23.0, 24.1, 22.3 | 79, 91, 70 |
| 2 | 128 blocks | 27.3, 24.6, 21.5 | |
| 1 | 128 blocks | 27.2, 29.4, 26.9 | |

Neither change does much alone for one volume, since the requests that one saves are spent by the other.
But lone writes prefer two groups and small batches ([group commit](store-group-commit.md)). So both follow
the load: a second group starts only while groups average under two blocks, and a batch ends after 16 groups
or 16 runs. Allowing the second group whenever the first is small was worse (22.9 to 29.0 against 26.5 to
28.4), because the first request of a burst then splits it.

No gain beyond the noise came from durable writes for two runs or for none, from 32 or 64 inline blocks, from
mixing hot and cold blocks, from groups of 4 MiB, or from huge pages.

## TLS between nodes

In a saturated server OpenSSL takes 28% of the samples. Its AES-GCM ran at 2.3 GB/s on the busy machine, and
a block is encrypted or decrypted five times on the servers.

| | Plain | TLS |
|---|---|---|
| Writes on tmpfs | 260,000/s at 23 µs of CPU | 144,000/s at 41 µs |
| Reads on tmpfs | 795,000/s at 7 µs | 554,000/s at 11 µs |
| A lone write without polling, p50 and CPU | 991 µs, 552 µs | 1,229 µs, 685 µs |

## What bounds one volume with TLS

One profile of the gateway and three servers on tmpfs, without polling, on a busy machine:

| Share of samples | Kernel | OpenSSL | Catena | libc | Busiest thread's share of the four |
|---|---|---|---|---|---|
| 4 KiB at depth 256 | 41% | 21% | 24% | 11% | 28% |
| 1 MiB at depth 16 | 52% | 27% | 6% | 12% | 29% |

Catena's largest function is `MapUpdater::apply_to_page`, with 5.8%. Removing all of its own code would gain 1.3x for small writes and 1.06x for large
ones, and the four threads are nearly balanced. So twice the rate needs several connections and threads for one volume on every node. That is not built.
