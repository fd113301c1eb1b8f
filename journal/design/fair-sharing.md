# Sharing disks and links

**Status.** Small requests overtake large ones, backlogs drain on a credit ([backlog-drain.md](backlog-drain.md)), and
`top` and `volume explain` show the wait for a share. A credit for each volume was built, measured and reverted: commit
`a36715ab` holds it. A fair queue on the servers was not built, so recovery, scrub and merges keep their own pacing.

## Problem

Large requests yield while any volume of the zone sends small ones, which in production is always. Congestion is a fixed
sync latency, whoever causes it, and requests of up to 64 KiB are exempt. `bench/fair_sharing.py` measures both sides
of each case.

## Overtaking (kept)

If the first waiting request of a volume cannot be admitted, the first one of up to 32 KiB passes it, unless it overlaps
an earlier write or would pass the first write of a connection. `--cases own_bulk`, three alternating rounds of 2 s on a
busy machine and disk:

| 4 KiB log writes beside their volume's 1 MiB writes | p99 | Against the large writes on another volume | Large writes |
|---|---|---|---|
| `ea31581` | 346 to 401 ms | 37 to 43x | 12 to 15 MiB/s |
| Overtaking | 12 to 14 ms | 1.1 to 1.6x | 14 to 15 MiB/s |

## A credit for each volume (reverted)

It lives in the gateway alone, and deletes `CongestionWindow`, `ContentionMonitor` and the marks in replies.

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

## Measuring

The disk stalls after heavy writes, so a baseline must come first. Ceph did not carry the benchmark's default rates on a
busy machine, and was not run beside these variants. Two clusters of one program can differ, so a limit should also be
compared with no limit on the same cluster.
