# What bounds the missed targets

The headings give the ratios of [the figures of 0.1.0](figures-of-earlier-releases.md#targets). The text keeps the figures of the
run in which each bound was found. Six servers share one virtual
disk with a single queue, so most bounds below are that disk's, and would differ with a disk per server.

## Roofline of one write

| Resource | Count |
|---|---|
| Network hops on the critical path | 6: client, gateway, head, middle, tail, gateway, client |
| Disk requests | One durable write per server, in parallel, shared by the whole batch |
| Further messages | Two progress messages, shared by a volume's batch, and [delayed](../design/lone-write-cost.md#delayed-commits) commits |
| Copies per server | Socket to user space, into the aligned commit buffer, to the next socket; one more for a small receive |
| Checksums | Computed once, and verified on each server |

## Latency at depth 1: 1.5x nbdkit, target 1.5x

Three concurrent durable writes take 277 µs on this disk, where one takes 157 µs. The disk's counters show
two flushes per replicated write, since the three copies arrive too far apart to share one. That alone is
1.25x nbdkit's 221 µs. The whole path on tmpfs takes 95 µs, and the target leaves it 55. Tried: polling (754
to 352 µs), one write per commit (467 to 352 µs), three ways to flush (no difference), and batches of 8 to 256
inline blocks (no lower p99), delayed commit messages, and Reno instead of BBR (both within the 10% by which
rounds differ). Left: a shared-memory transport to the VM, which would remove two hops.

The ratio moved from 1.9x to 1.5x because nbdkit took 238 µs instead of 188; Catena did not change. In a block trace
of one write, the three log writes take 75 to 95 µs together, and the two flushes 130 µs. All three writes complete
in one interrupt, but the kernel starts a flush for the first before it has queued the others. The remaining 130 µs,
with the tracing, are the six hops. [Inode writes](../design/disk-io.md#inode-writes) add to the p99.

## One volume at depth 16: 24,900 to 27,200 writes/s, target 25,000

Each server turns 16 requests into one or two commits, and the disk completes about 11,000 durable writes
per second in total, whatever their size up to 64 KiB. A single copy in a plain file reaches 29,600. Larger
groups and batches gained about 15% ([trade-offs](../design/data-path-trade-offs.md#commits-in-flight)), and their
best rounds gave 25,400 to 29,400. With delayed commits the medians of five runs were 26,100, 26,400, 27,400, 19,900 and
19,600. In the last two the p99 was 4.5 ms instead of 1.2, and other cases and older commits had slow rounds too.
Switching the delay off gave 24,900 against 26,100, so most of the difference from the earlier 22,200 is the machine's.

Those runs suggested a regression since `1faff9f`. There is none: with pauses for the disk's cache, nine alternating
rounds gave 26,300 (23,400) against its 23,100 (20,500). Without pauses they gave 19,500 against 22,100, and
[the device itself stalled](../design/disk-io.md#a-wrong-guess) in such rounds. Relative to the default, in slices of 0.25 s: 4 inline blocks 0.78,
32 inline blocks 1.00, always two groups 0.93, a wait before each group 0.94, and batches of 64 groups 1.05 with a p99 of
1.8 ms instead of 1.1.

## Writes on disk: 6.6x and 7.9x Ceph, target 7x

7x would be 114,000 writes/s. At this load the disk completes about 3,000 flushes per second, against up to
9,000 under small commits, and a commit holds about 40 blocks. For batches of that size the disk's limit lies
between 63,000 and 132,000 writes/s, without the log's own write. The servers' CPU is not the limit: the same
load reaches 374,000 on tmpfs. The [trade-offs](../design/data-path-trade-offs.md#commits-in-flight) list what was tried first.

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
nothing (90 against 99). Mixing helps a young store, and [costs an aged one](../design/store-ageing.md) three quarters
more requests. Together they still stay below 7x.

A block trace shows why fewer requests gain so little. The device serves its queue in order and completes it in
batches, each of about 250 µs under this load. A commit needs one batch for its writes, often one while an earlier flush
runs, and one for its own flush. Starting the next group during that flush, a blocking flush, a durable write for each
run, and 4 inline blocks instead of 16 each gained at most 5%. A wait of 30% for groups below 0.7 of the
average gave Zipf writes 7 to 10% on slowed disks, and uniform ones nothing. The ratio mostly follows Ceph, whose rounds
range from 13,300 to 20,000.

## 4 KiB reads: 76 to 86% of plain files, target 90%

The disk's queue is always full, and the store alone is within 7% of plain files on average. But this virtual disk
becomes 6 to 23% slower while 18 other threads are busy, for plain files too, and the cluster and its load
generator are that many. Tried: no polling and [larger batches](../design/adaptive-polling.md#polling-and-reads-from-the-disk)
(no gain), and one request for concurrent reads of a block (80 to 88%, under skew only).
[The disk's entry](../design/disk-io.md#small-reads) has the figures.

The ratio depends on the host. On another machine, two alternating rounds gave 108,000 and 111,000 uniform reads against
122,000 for plain files (90%), and 137,000 and 134,000 against 116,000 and 125,000 under skew (112%). A block trace there shows the
same pattern for both: batches of 82 and 85 requests, which is the device's ring, and 356 and 364 µs between them.
[Suspending the polling](../design/adaptive-polling.md#polling-and-reads-from-the-disk) gained 15% on one host and lost 10% on another.

## Large writes and reads

These reached 68% and 52% of plain files until the buffers moved to [huge pages](../design/disk-io.md#huge-pages). For
data that was written sequentially, runs have since given 91% and 95%, and 85% and 73% on a host that withheld CPU
time. Minutes after the latter, the same program wrote 962 and read 2,942 MiB/s instead of 785 and 2,201. [Overwritten data](../design/store-ageing.md#large-reads-of-overwritten-data)
is bound by the disk's request rate.

64 KiB writes once measured 188 MiB/s. Three copies make that the [slowed disk's](../design/disk-io.md#a-wrong-guess) 550 MiB/s. With pauses
they reach 763 MiB/s, more than a third of what plain files do, and no code changed.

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

## A quiet volume beside bulk writers: p99 2.2x and 2.0x, target 2x

It was 2.8x and 2.4x. [A lower target](../design/gateway-flow-control.md#a-regression-and-a-lower-target) brought the p99 beside the
writers to 2.8 to 3.3 ms, at the price of up to half their bandwidth. The p99 alone is 1.5 to 2.4 ms, depending on
the host, so the ratio was 1.3x and 1.6x in two other runs. A quiet write passes through the device's queue two or three
times, and one transfer of 256 KiB puts about 0.4 ms into that queue for its three copies. Targets of 1.1 and 1 ms gave 3.0
and 2.5 ms, and left a single writer 300 to 390 MiB/s. Left: smaller transfers while the disk is shared.

No target covers their bandwidth. [Flow control](../design/gateway-flow-control.md#the-price) has what they lose, and why.

## Aged store

[The store's entry](../design/store-ageing.md) has the bound.

## Idle memory

A new server held 20.6 MiB, of which 14.5 were shared program pages, and about 1.4 were buffers that recovery had freed.
Returning those at the start gave 18.4 MiB; runs differ by some tenths. Linking with `--gc-sections` saved another 0.7 MiB of shared
pages, and was not needed.

## Disturbed runs

Single runs of bulk transfers vary widely. The backfill of a sequential volume gave 880 MiB/s on an earlier commit, and
then 551 and 731 on two machines with the same data path. `nbdcopy` into a volume took 0.65 and 1.2 s on those two.
The page holds the later run of each. The cause was not examined.
