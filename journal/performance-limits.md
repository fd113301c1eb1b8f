# What bounds the missed targets

The headings give the ratios of [the performance page](../docs/performance.md). The text keeps the figures of the
run in which each bound was found. Six servers share one virtual
disk with a single queue, so most bounds below are that disk's, and would differ with a disk per server.

## Roofline of one write

| Resource | Count |
|---|---|
| Network hops on the critical path | 6: client, gateway, head, middle, tail, gateway, client |
| Disk requests | One durable write per server, in parallel, shared by the whole batch |
| Further messages | Two progress messages, shared by a volume's batch, and [delayed](lone-write-cost.md#delayed-commits) commits |
| Copies per server | Socket to user space, into the aligned commit buffer, to the next socket; one more for a small receive |
| Checksums | Computed once, and verified on each server |

## Latency at depth 1: 1.9x nbdkit, target 1.5x; p99 2.4x below Vitastor, target 2.5x

Three concurrent durable writes take 277 µs on this disk, where one takes 157 µs. The disk's counters show
two flushes per replicated write, since the three copies arrive too far apart to share one. That alone is
1.25x nbdkit's 221 µs. The whole path on tmpfs takes 95 µs, and the target leaves it 55. Tried: polling (754
to 352 µs), one write per commit (467 to 352 µs), three ways to flush (no difference), and batches of 8 to 256
inline blocks (no lower p99), delayed commit messages, and Reno instead of BBR (both within the 10% by which
rounds differ). Left: a shared-memory transport to the VM, which would remove two hops.

## One volume at depth 16: 19,600 to 27,400 writes/s, target 25,000

Each server turns 16 requests into one or two commits, and the disk completes about 11,000 durable writes
per second in total, whatever their size up to 64 KiB. A single copy in a plain file reaches 29,600. Larger
groups and batches gained about 15% ([trade-offs](data-path-trade-offs.md#commits-in-flight)), and their
best rounds gave 25,400 to 29,400. With delayed commits the medians of five runs were 26,100, 26,400, 27,400, 19,900 and
19,600. In the last two the p99 was 4.5 ms instead of 1.2, and other cases and older commits had slow rounds too.
Switching the delay off gave 24,900 against 26,100, so most of the difference from the earlier 22,200 is the machine's.

## Writes on disk: 6.0x Ceph, target 7x

7x would be 114,000 writes/s. At this load the disk completes about 3,000 flushes per second, against up to
9,000 under small commits, and a commit holds about 40 blocks. For batches of that size the disk's limit lies
between 63,000 and 132,000 writes/s, without the log's own write. The servers' CPU is not the limit: the same
load reaches 374,000 on tmpfs. The [trade-offs](data-path-trade-offs.md#commits-in-flight) list what was tried first.

A trace of one server showed that a commit is usually four requests: the log, and two or three data runs,
because hot and cold blocks are kept apart and their regions interleave. These variants were switched on
one running cluster, in alternating rounds of 0.7 s on two idle machines:

| Thousands of Zipf writes/s, median and range | First machine | Second machine |
|---|---|---|
| Default | 85 (83 to 90) | 91 (59 to 108) |
| A group below the average size waits 20% of the last commit's time | 96 (93 to 103) | 96 (63 to 107) |
| The same with 50% | 90 (89 to 97) | |
| Hot and cold blocks in one run | | 98 (94 to 120) |
| One run, the 20% wait, and one shared flush | | 106 (89 to 126) |
| The hot cursor far from the cold one | | 91 (62 to 94) |
| 64 inline blocks | 81 (76 to 82) | |
| Reno instead of BBR | 90 (86 to 95) | |

None was kept. The wait pays only because other servers use the disk meanwhile, and it gave uniform writes
nothing (90 against 99). Mixing helps a young store, and [costs an aged one](store-ageing.md) three quarters
more requests. Together they still stay below 7x.

## 4 KiB reads: 77% of plain files, target 90%

The disk's queue is always full, and the store alone is within 7% of plain files on average. But this virtual disk
becomes 6 to 23% slower while 18 other threads are busy, for plain files too, and the cluster and its load
generator are that many. Tried: no polling and [larger batches](adaptive-polling.md#polling-and-reads-from-the-disk)
(no gain), and one request for concurrent reads of a block (80 to 88%, under skew only).
[The disk's entry](disk-io.md#small-reads) has the figures.

## 1 MiB writes and reads

These reached 68% and 52% of plain files until the buffers moved to [huge pages](disk-io.md#huge-pages). The
targets are met for data that was written sequentially. [Overwritten data](store-ageing.md#large-reads-of-overwritten-data)
is bound by the disk's request rate.

## Open loop at half of peak: p99 12x the median at depth 1, target 3x

Group commit keeps the disk busy at any load: half the rate only halves the batches. A write waits for the
group in flight and then for its own, on three servers, while six servers take turns at one device. The target
of 1.1 ms is less than the median that results. Fewer groups in flight and larger batches of inline data
lowered the p99 from 4.7 to 3.6 ms in one run; four groups, or no inline data, did not.

The target is below this disk's limit. A throwaway program replayed the same writes with six threads, no
network, no reads, and one durable request per group. Its p50 was 0.71 to 0.78 ms and its p99 1.24 to 1.42 ms,
which is 3.2x to 3.6x Catena's median at depth 1 on that machine. Catena's were 1.54 and 3.6 ms. The rest is
its further requests: the log apart from the data, and the reads.

| At 23,500 requests/s, on one machine | p50, ms | p99, ms |
|---|---|---|
| The mixed sizes | 1.0 to 1.1 | 2.5 to 3.0 |
| Without 512-byte writes, which must read first | 1.1 | 2.5 to 2.7 |
| Only 4 KiB | 0.7 to 0.8 | 1.6 to 1.7 |
| The mixed sizes on tmpfs | 0.16 | 0.53 to 0.57 |

A scheduler trace found about ten waits above 0.4 ms in 0.7 s, so waking is not the cause. The one run and the 20%
wait of the previous section together lowered the p99 from 3.3 to 2.5 ms, and neither did alone. Two groups in
flight at any load raised it to 4.1 ms.

A wrong guess: tmpfs first showed a p99 of 3 to 9 ms, which looked like a stall in the servers. It disappeared
after seven prefills, so the likely cause is the virtual machine's first access to each page.

## Large transfers beside a quiet volume

The quiet volume's p99 is 2.8x and 2.4x its value alone, where it was 1.8x and 1.7x and the target is 2x. Its p99
alone fell from 2.0 to 1.5 ms, and beside writers on its gateway it rose from 3.6 to 4.1 ms. A disturbed run beside
`1faff9f` gave 11.5 against 5.9 ms, and 7.3 against 5.0 ms across gateways, with 1.4 times the bulk bandwidth. So
this is probably a regression, and the larger pacing window is the first suspect. It has not been bisected.

No target covers their bandwidth. [Flow control](gateway-flow-control.md#the-price) has what they lose, and why.

## Aged store

[The store's entry](store-ageing.md) has the bound.

## Disturbed runs

The host withheld 51 s of CPU time in the 213 s of the first disk table. Minutes later, with none withheld, the same
program took 307 µs at depth 1 instead of 360, and read 147,000 blocks/s instead of 130,000. The page keeps the
first run, because only that one has the peers. A lone write with TLS had a p50 of 1.5 ms and a p99 of 26 ms in its
one run, against 0.91 and 1.6 ms without; that run was not repeated, and the cause is unknown.
