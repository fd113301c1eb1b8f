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

## Latency at depth 1: 1.74x nbdkit, target 1.5x

Three concurrent durable writes take 264 µs on this disk, where nbdkit's single one takes 131 µs. That
alone is 1.2x nbdkit's 221 µs. The other 120 µs are the six hops. Tried: polling (754 to 352 µs), one
write per commit (467 to 352 µs), and three ways to flush (no difference). Left: a shared-memory
transport to the VM, which would remove two hops.

## One volume at depth 16: 21,500 writes/s, target 25,000

Each server turns 16 requests into one or two commits, and the disk completes 11,000 to 13,500 durable
writes per second in total, whatever their size up to 64 KiB. One nbdkit copy reaches the same 21,800.
Fewer commits in flight gained 9%, and more inline blocks 5%
([trade-offs](data-path-trade-offs.md)).

## Writes on disk: 5x Ceph, target 7x

Ceph reached 17,700 writes/s here, so 7x would be 124,000. With 256 requests in flight a commit holds
tens of blocks, for which the disk's limit lies between 72,000 and 183,000 writes/s. The servers' CPU
is not the limit: the same load reaches 284,000 on tmpfs.

## Against Vitastor: p99 2.2x and tmpfs writes 4.7x, targets 2.5x and 5x

That comparison ran on a busy machine, where Catena's polling backs off. On the idle machine Catena's
own figures were better (623 against 967 µs, and 284,000 against 237,000 writes/s), but Vitastor was not
measured there, so both count as missed. On tmpfs the six server threads are saturated. An earlier
profile of them had 43% in the kernel, mostly copies and wake-ups, and 9% in block map updates.

## 1 MiB writes: 84% of the disk's limit, target 85%

Within the spread between rounds of the limit itself. The same load reaches 1,570 MiB/s on tmpfs.

## 4 KiB reads: 75% of the disk's limit

Not explained. The servers need 7 µs per read on tmpfs, so CPU is not the limit. Only the tails read,
which gives the disk fewer and burstier submitters than the six fio jobs that measured the limit, but
this was not confirmed by a profile.

## Open loop and noisy neighbours

At half of peak the mixed load writes about 500 MiB/s to the shared disk, in batches of a size at which
it delivers about 850 MiB/s. A request then waits for the commit ahead of it on three servers at once.
The target of 1.2 ms at p99 is less than three such commits.

Beside bulk writers on other gateways, a quiet volume waits behind up to 4 MiB per writer, which at 16
requests in flight is too slow for its 500 writes/s, so its queue grows for the length of the run. A
fixed window of 256 KiB per volume gave 3.4 ms at p50 and 6.3 ms at p99, but costs a lone writer most
of its bandwidth ([flow control](gateway-flow-control.md)). The fix is a flag in the servers' replies
that turns the gateway's window on; it is not built.

## Aged store: 38%, target 50%

Through the whole cluster, uniform writes reach 29,800/s on stores that are 90% full (`capacity=570M`)
and 77,900/s at 25%, with no request slower than 44 ms. [The store's entry](store-ageing.md) has the
cause.

## A disturbed run

The disk table was measured twice. In the first run the host withheld 320 s of CPU time from the
machine in 476 s, against 31 s in 255 s in the second, which the page shows. The first gave Catena 487 µs
at depth 1 and 65,000 Zipf writes/s, against Ceph's 3,785 µs and 8,000.
