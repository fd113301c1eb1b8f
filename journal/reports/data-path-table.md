# One request, one volume and one server

The targets for the data path, against 0.2.1 (`c874eb1`), and what bounds each.

## Method

Three alternating runs on an idle virtual machine with 32 cores, with TLS. [The performance page](../../docs/performance.md#one-request-one-volume-and-one-server) has the commands.
The new program was `f7e42016`, which still had [worker threads](../design/transfer-offload.md). Lone requests do not use them, and they were switched off for the throughput rows. It also joined
TLS records on the stack instead of the heap, which was removed with them and not measured by itself.

| Median (worst) | 0.2.1 | New | Target | Roofline |
|---|---|---|---|---|
| Lone write on disk: packets | 10.72 (10.82) | 10.07 (10.09) | 6, missed | 8 with parallel syncs, 6 with serial ones |
| Server wake-ups | 8.67 (8.72) | 7.69 (7.78) | 4, missed | 6 |
| Server CPU, µs | 896 (910) | 875 (908) | Half, missed | 310: six wake-ups of a bare relay, at 52 µs each |
| p50, µs | 2,359 (2,458) | 2,556 (2,818) | | |
| p99, µs | 7,078 (11,272) | 6,423 (6,881) | 1.5x lower, missed | The disk's queue |
| Pinned on a busy host: p50, µs | 606 (705) | 389 (446) | Half, missed: 0.64x | 128, as on an idle host |
| One QEMU client, writes/s | 28,500 (24,300) | 30,600 (30,500) | 1.5x, missed: 1.07x | 125,000: 16 requests in 128 µs |
| Lone read: packets | 7.86 (8.00) | 6.74 (6.77) | 5, missed | 6 |
| Server wake-ups | 4.14 (4.27) | 3.00 (3.00) | | 3 |
| Server CPU, µs | 399 (399) | 300 (348) | 30% less, missed: 25% | 155 |
| p50, µs | 696 (696) | 664 (754) | | |
| One volume: 4 KiB writes/s | 111,000 (98,000) | 126,000 (113,000) | 2x, missed: 1.13x | About 200,000 for a thread that only ran the kernel's and OpenSSL's share |
| 1 MiB writes, MiB/s | 494 (434) | 581 (579) | 2.5x, missed: 1.18x | About 790, likewise |
| One server: 4 KiB writes/s | 111,000 (88,000) | 120,000 (109,000) | 3x, missed: 1.08x | About 185,000, likewise |

The packet rooflines count two acknowledgments, one for every second segment of four connections. The ranges of the QEMU, 4 KiB and write CPU rows overlap, so those show no change.
In particular, the new program is not slower at 4 KiB writes here. The disk reads of an aged store are in [the resident map's entry](../design/resident-map.md), and sequential reads were not run here.

## Each change by itself

| Change | Gain | Cost |
|---|---|---|
| [Credit that follows the rate](../design/lone-write-cost.md#credit-that-follows-the-rate) | 0.4 to 1.1 packets and 5 to 9% of the CPU time of a write, on stores below 13 GiB | An active volume holds up to 64 blocks of credit |
| [No tick without a pending probe](../design/lone-write-cost.md#timers) | About 0.5 wake-ups of a read, by subtraction; not measured alone | |
| [Reads that follow the chain](../design/chain-reads.md) | 1.1 packets and 0.9 wake-ups of a read | The disk read starts two hops later, which tmpfs does not show. A read that is lost between members waits 300 ms |

None has run on separate machines.

## What bounds each row

| Row | Bound | Measurement |
|---|---|---|
| Lone write | Two progress messages, or else three syncs in series; TCP's acknowledgments; cold caches at each wake-up | [Counts and profile](../design/lone-write-cost.md#counting-messages-and-timers) |
| Its p99 | 30 servers share one disk, which gets 10,000 durable writes a second of the 11,000 that it can do | About 12 disk writes and 2 flushes for a write, in both versions |
| Pinned | Unchanged code. The runs range from 233 to 446 µs, presumably with [the pauses of polling](../design/adaptive-polling.md#pinned-processes) | |
| One QEMU client | Its 16 requests move through five threads in turn, and each takes 520 µs. Smaller batches overlap more, but each costs a wake-up and two system calls at every hop | Reading at most 18 KiB at a time gave 28,000 writes/s against 31,000. Workers gave nothing |
| Lone read | Four messages are the floor, and each has its own connection | 4.4 packets carry data, and 2.3 only acknowledge |
| One volume, one server | One thread on each node, with a flat profile. At 4 KiB: kernel 42%, OpenSSL 23%, Catena 18%, copies and allocation 15%. At 1 MiB: 46%, 28%, 8%, 17% | Workers for TLS and sockets gave 1.02x to 1.32x |

## Also seen

With the default `max_poll_duration`, a gateway on a separate machine used 1.8 to 2.8 cores for 7,400 requests/s, because nine tenths of its waits were under 1 ms. The policy cannot tell that load
from a closed loop, which polling speeds up twofold, and it does not see time that a hypervisor withholds. Not changed.
