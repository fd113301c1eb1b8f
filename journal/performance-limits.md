# What bounds the missed targets

The figures are those of [the performance page](../docs/performance.md). Six servers share one virtual
disk with a single queue, so most bounds below are that disk's, and would differ with a disk per server.

## Roofline of one write

| Resource | Count |
|---|---|
| Network hops on the critical path | 6: client, gateway, head, middle, tail, gateway, client |
| Disk requests | One durable write per server, in parallel, shared by the whole batch |
| Further messages | Progress down the chain and commit up it, two each, shared by a volume's batch |
| Copies per server | Socket to user space, into the aligned commit buffer, to the next socket; one more for a small receive |
| Checksums | Computed once, and verified on each server |

## Latency at depth 1: 1.63x nbdkit, target 1.5x; p99 2.4x below Vitastor, target 2.5x

Three concurrent durable writes take 277 µs on this disk, where one takes 157 µs. The disk's counters show
two flushes per replicated write, since the three copies arrive too far apart to share one. That alone is
1.25x nbdkit's 221 µs. The whole path on tmpfs takes 95 µs, and the target leaves it 55. Tried: polling (754
to 352 µs), one write per commit (467 to 352 µs), three ways to flush (no difference), and batches of 8 to 256
inline blocks (no lower p99). Left: a shared-memory transport to the VM, which would remove two hops.

## One volume at depth 16: 22,200 writes/s, target 25,000

Each server turns 16 requests into one or two commits, and the disk completes about 11,000 durable writes
per second in total, whatever their size up to 64 KiB. A single copy in a plain file reaches 29,600. Larger
groups and batches gained about 15% ([trade-offs](data-path-trade-offs.md#commits-in-flight)), and their
best rounds gave 25,400 to 29,400. Both final runs were disturbed and stayed below the target, so it counts
as missed.

## Writes on disk: 5.3x Ceph, target 7x

7x would be 114,000 writes/s. At this load the disk completes about 3,000 flushes per second, against up to
9,000 under small commits, and a commit holds about 40 blocks. For batches of that size the disk's limit lies
between 63,000 and 132,000 writes/s, without the log's own write. The servers' CPU is not the limit: the same
load reaches 374,000 on tmpfs. The [trade-offs](data-path-trade-offs.md#commits-in-flight) list what was tried.

## 4 KiB reads: 88% of plain files, target 90%

The disk's queue is always full, and the store alone is within 7% of plain files on average. But this virtual disk
becomes 6 to 23% slower while 18 other threads are busy, for plain files too, and the cluster and its load
generator are that many. Tried: no polling and [larger batches](adaptive-polling.md#polling-and-reads-from-the-disk)
(no gain), and one request for concurrent reads of a block (80 to 88%, under skew only).
[The disk's entry](disk-io.md#small-reads) has the figures.

## 1 MiB writes and reads

These reached 68% and 52% of plain files until the buffers moved to [huge pages](disk-io.md#huge-pages). The
targets are met for data that was written sequentially. [Overwritten data](store-ageing.md#large-reads-of-overwritten-data)
is bound by the disk's request rate.

## Open loop at half of peak: p99 11x the median at depth 1, target 3x

Group commit keeps the disk busy at any load: half the rate only halves the batches. A write waits for the
group in flight and then for its own, on three servers, while six servers take turns at one device. The target
of 1.1 ms is less than the median that results. Fewer groups in flight and larger batches of inline data
lowered the p99 from 4.7 to 3.6 ms in one run; four groups, or no inline data, did not. On tmpfs, in a disturbed
run, the p99 was 1.5 ms at 77,000 requests/s, also 12x that system's median at depth 1.

## Large transfers beside a quiet volume

No target covers their bandwidth. [Flow control](gateway-flow-control.md#the-price) has what they lose, and why.

## Aged store

[The store's entry](store-ageing.md) has the bound.

## Disturbed runs

The first disk table was measured twice, and the host withheld CPU time in both runs: 84 s in 218 s on the
machine whose figures the page shows, and 66 s in 241 s on a second one. The second gave 389 µs at depth 1
(1.39x nbdkit), 84,200 Zipf writes/s (6.2x Ceph), 19,700 for one volume, and 97,700 reads/s against 66,800 for
plain files. It would meet two more targets, but only because the peers were slower there.
