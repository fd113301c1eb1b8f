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
servers share one disk here. Cut-through stays.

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

A storage server has one thread, and a threaded one was not built. At 23 µs for all three copies, one
thread applies about 130,000 replica writes per second, a hundred times the zone's average per server.
A machine with several disks runs one server per disk.

## Commits in flight

| Groups in flight per store | Write, depth 1, p50 | One volume at depth 16 | 8 volumes at depth 32 |
|---|---|---|---|
| 1 | 369 µs | 20,800 writes/s | 84,900 |
| 2 | 352 | 19,100 | 85,000 |
| 4 | 356 | 17,000 | 81,400 |

More groups make smaller batches, and the disk's cost is per request.

## TLS between nodes

| | Plain | TLS |
|---|---|---|
| Writes on tmpfs | 260,000/s at 23 µs of CPU | 144,000/s at 41 µs |
| Reads on tmpfs | 795,000/s at 7 µs | 554,000/s at 11 µs |
| A lone write without polling, p50 and CPU | 991 µs, 552 µs | 1,229 µs, 685 µs |
