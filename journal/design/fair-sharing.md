# Sharing disks and links

**Status.** Small requests overtake large ones, backlogs drain on a credit ([backlog-drain.md](backlog-drain.md)), and heavy volumes draw on a
credit of their own, which replaced the [congestion marks](gateway-flow-control.md). Its first version was reverted, and the [second](#the-second-credit-kept) is kept.
A fair queue on the servers was not built, so recovery, scrub and merges keep their own pacing.

## Problem

Large requests yielded while any volume of the zone sent small ones, which in production is always. Congestion was a fixed
sync latency, whoever caused it, and requests of up to 64 KiB were exempt. `bench/fair_sharing.py` measures both sides
of each case.

## Overtaking (kept)

If the first waiting request of a volume cannot be admitted, the first one of up to 32 KiB passes it, unless it overlaps
an earlier write or would pass the first write of a connection. `--cases own_bulk`, three alternating rounds of 2 s on a
busy machine and disk:

| 4 KiB log writes beside their volume's 1 MiB writes | p99 | Against the large writes on another volume | Large writes |
|---|---|---|---|
| `ea31581` | 346 to 401 ms | 37 to 43x | 12 to 15 MiB/s |
| Overtaking | 12 to 14 ms | 1.1 to 1.6x | 14 to 15 MiB/s |

## The first credit (reverted)

Commit `a36715ab` holds it. It lives in the gateway alone, and deletes `CongestionWindow`, `ContentionMonitor` and the marks in replies.

- A message costs its bytes plus 4 KiB. A volume is heavy once it has kept over 256 KiB in flight for 50 ms more than not,
  so a burst is never limited. Neither are 4,096 small requests a second: on a slow chain they form a deep queue without
  loading anything.
- A heavy volume's credit approaches 1 MiB × (3 / x)^4, where x is its latency over its base latency. Fragments shrink
  with the credit, to 64 KiB.
- The base must include a foreign writer's delay and exclude that of other heavy volumes. No server can tell those apart,
  and a minimum or a running estimate ratchets up with each newcomer. So twice a second, by the config leader's clock,
  all heavy volumes drain and send single blocks for 12.5 ms.
- Credits are enforced only while some gateway reports a light volume.

Six servers on one idle 32-core machine, beside 2,700 small requests a second (1,000 on the link). Cells are the heavy
volumes' MiB/s and the light ones' p99 in ms, one pair for each run of 1.5 s. Alone, that p99 was about 1.7 ms on tmpfs and
the link, and 3 ms on the disk. **The disk's speed varied threefold between runs**, so only large ratios count there.

| Heavy load | `c874eb1` | Credit |
|---|---|---|
| Four 64 KiB writers, tmpfs | 1,295 at 19; 1,445 at 13; 1,393 at 15 | 1,360 at 4.0; 1,330 at 5.0 |
| The same, disk | 193 at 1,007 | 173 at 18 |
| The same, disk with a foreign writer, two earlier versions | 176 at 1,107; 620 at 176 | 195 at 268; 260 at 814 |
| The same, one link of 1 Gbit/s | 38 at 1,393 | 38 at 7.4 |
| One 1 MiB writer, link | 38 at 19 | 37 at 3.7 |
| The same, disk | 29 at 10; 29 at 6.8 | 93 at 9.0; 95 at 12 (279 at 11 without any limit) |
| The same, disk with a foreign writer, an earlier version | 19 at 37 | 56 at 38 |
| **The same, tmpfs** | 765 at 4.4; 877 at 3.6; 877 at 3.5 | **555 at 4.2; 525 at 3.3; 571 at 3.7** |
| One 1 MiB reader, disk | 751 at 3.6 | 927 at 3.7 |
| **Eight readers, disk** | 1,880 at 4.5; 1,703 at 6.1 | **2,161 at 8.0; 1,993 at 7.5** |
| Eight writers, disk | 266 at 3.8; 161 at 17 | 693 at 4.8; 187 at 12 |
| Ratio of four unlike neighbours' shares, disk and tmpfs | 14x and 3.2x | 1.6x and 3.4x |
| Mixed sizes in bursts, their own p99, tmpfs | 8.8; 7.4; 11 | 6.8; 9.4; 6.6 |
| Peak small writes, thousands a second, tmpfs | 259; 289; 303 | 257; 275; 278 |

It was reverted for the two bold rows, which are worse than the release, and the last row may be a loss too. The
runs of 64 KiB writers beside a foreign writer contradict each other.

### What was tried

| Variant | Result |
|---|---|
| Three probes and no common duration | Volumes with short queues resumed while the others still measured. Bases of 0.4 to 3 ms and credits of 90 KiB to 3 MiB among eight equal readers. A common minimum was added; its own gain was not isolated |
| Measuring for as long again as the drain took, with the tail of a large request no longer exempt | 64 KiB writers on the link: from 41 to 7.7 ms |
| 2.2 instead of 3 | Eight readers 6.9 instead of 8.3 ms; one tmpfs writer 485 instead of 682 MiB/s |
| Exponent 6 at 3.8, or 8 at 2.6 | No clear change in either bold row |
| The base multiplied by 1 + size / 256 KiB, at 2 to 2.2 | One tmpfs writer 787 against the release's 841 MiB/s, in an early version. But shares differ 7.4x in a model with one FIFO, where they were within 1.5x |
| Fragments of a half or a quarter of the credit | No gain visible in the disk's noise |

### Why it misses, and what to try

On tmpfs a lone block takes 0.1 ms between polling threads, so a single 256 KiB fragment is already several times the base
without any queue. The credit settles near 130 KiB, too little to fill a pipeline of three servers. The law needs the
fragment's own transfer time: measure one full fragment in the quiet period as well, and subtract the difference instead
of dividing by a size factor. That keeps the signal common to all sizes. It was not built.

The eight readers are unexplained. Either their bases are still too high, or the device delays writes behind reads
without delaying the reads. In the second case only the light volumes' own latency can steer.

Nothing here stops a tenant from gaining by using more volumes.

## The second credit (kept)

It differs from the first in five points.

| Change | Reason |
|---|---|
| The credit is 1 MiB at 2 × base + 0.27 ms per server, not at 3 × base | The lone writer. A fragment's processing takes the same time on every disk, so it is a term and not a factor. It is the same for all sizes, so shares stay equal. It is a constant from this machine; measuring it needs full fragments in the quiet period, which would queue behind each other |
| Fragments are half the credit | Two of them overlap along the chain |
| 128 small requests are always admitted, in place of a guaranteed rate | A busy database must never stop for the measurement of a base. The price is a larger share for a deep queue of small requests |
| A credit starts at 256 KiB, and a base falls at once | A volume that resumed with 4 MiB spoiled its neighbours' measurements. Before this change, one of two runs of 64 KiB writers on the link gave a p99 of 79 ms instead of 7 |
| The credit falls by a quarter after a measurement | All volumes resume together. The longest queue of the model test fell from 4.3 ms to below 4 |

The first three were tuned on an idle machine, with one run of 1.5 s for each cell: the heavy volumes' MiB/s, and the light ones' p99 in ms. The last two were not measured alone, and reads had the writes' allowance.

| Heavy load | Marks (`722d3f77`) | 2 × base + 0.8 ms | + 0.4 ms | + 0.8 ms, half fragments | 1.5 × base + 0.4 ms |
|---|---|---|---|---|---|
| One 1 MiB writer, tmpfs | 859 at 4.1 | 1,094 at 4.3 | 963 at 3.2 | 1,062 at 3.1 | |
| Four 64 KiB writers, tmpfs | 1,573 at 13 | 1,463 at 3.8 | 1,649 at 4.3 | 1,648 at 4.5 | |
| One writer, disk | 190 at 6.4 | 107 at 7.6 | 86 at 8.3 | 186 at 7.1 | 146 at 6.2 |
| **Eight readers, disk** | 1,695 at 7.7 | 2,385 at 9.8 | 2,175 at 8.5 | 2,425 at 10.1 | 2,189 at 8.8 |
| One writer, disk with a foreign writer | 22 at 17 | 73 at 21 (67 at 34 without a limit) | | | 51 at 23 |
| One writer, link | 40 at 19 | 39 at 4.1 | 39 at 3.2 | | |
| Four 64 KiB writers, link | 39 at 1,376 | 39 at 7.3 | 39 at 79 | | |

Eight readers remain a trade: 30 to 40% more bandwidth for a p99 that is 10 to 30% higher. The credit keeps the device busy, where the pauses left it idle. Reads then got a third of the allowance.

Credits without a light volume, and an order of arrival in the gateway, were tried for [saturated links](../bugs/saturated-links.md) and made the longest write worse.

### The result, and each miss

[performance.md](../../docs/performance.md#large-transfers-beside-small-ones) has the table against 0.2.1. Its rows without light volumes show no loss in the median, but their ranges are 25% and more, and they include every other change
since 0.2.1, so they cannot resolve 5%. No profile was taken: these explanations are inferred from the figures and the code.

| Miss | What stands in the way |
|---|---|
| Log writes beside their own large ones, 5.8x on tmpfs | A small write overtakes only what waits in the gateway. It still follows about 1 MiB in flight through the same connections and the same log, which is 1 ms at 950 MiB/s, while the reference has a p99 of 0.5 ms on other threads |
| One writer keeps 47% on disk | A sync takes about as long for 1 MiB as for a block, so bandwidth grows with the credit, and so does the others' wait for that sync. The law has one operating point for both. Single runs gave 15 to 55% |
| One reader keeps 70%, against 86% in 0.2.1 | It gets 810 instead of 881 MiB/s, and more than before when alone. Reads got a third of the writes' allowance to protect against eight readers, without a measurement on tmpfs, and that was probably too little |
| Shares differ 3.4x | The 4 KiB neighbour gets 539 MiB/s and the others 302 to 411, which is within 1.8x in bytes. A request also counts as 4 KiB, which doubles its share, and its allowance of 128 requests exempts it from the credit |
| A drain, 1.6x | Copies have no credit, and nothing changed for them. The p99 is 3.1 ms in both versions, and only the baseline differs. Aged stores, catch-up, scrub and deletions were not measured |
| Mixed sizes, 21 ms against Ceph's 16 | A burst is never limited, and its small requests queue behind its large ones in each connection. That needs the servers' fair queue. The stores had two prefills instead of four, so first use of tmpfs pages may count too: another run gave 8.8 and 13 ms |
| Eight writers on a link, 76 ms or 40x | Unexplained. Their smallest credits would queue for 13 ms, and one or four writers gave 3 to 7 ms. The likely cause is a first base that was measured while 96 MiB of link traffic drained, in a run too short for its correction. The three rounds exceeded their time limit, and only the last figure was kept. On a busy machine, one pair gave 646 ms for 0.2.1 and 70 ms for the credit |

The overload lasted 2 s, not 60 s. Its goodput exceeds 100% because its queues are deeper than those that define the peak.

**A possible cost.** On separate machines, the prefill of the full zone with 256 KiB writes took 35 to 47 s, against 21 to 23 s with 0.2.1, and that of two small zones 7.4 against 4.4 s and 6.2 against 6.0 s. The cause was not
examined. Two rules here could produce it on slow machines: a volume that has just become heavy spends three round trips on its first base, which is long for a volume of 2 MiB, and after a latency of 250 ms it sends one fragment at a
time. The acquisition of each volume is also new since 0.2.1.

**The boot storm.** `bench/clones.py --seconds 2` on an idle machine gave the same gateway's quiet volume 0.6x, 0.5x and once 16x beside 790 MiB/s, and 2.9x (1.9 to 3.6) beside an unpaced 2,770 MiB/s. The credit is
probably not the reason for the difference from the earlier 3 to 6x on a busy machine: each clone is light, and reads from the parent's cache never reach a window. They cost the gateway thread's time, which nothing divides among volumes.

## Measuring

The disk stalls after heavy writes, so a baseline must come first. Ceph did not carry the benchmark's default rates on a
busy machine, and was not run beside these variants. Two clusters of one program can differ, so a limit should also be
compared with no limit on the same cluster.
