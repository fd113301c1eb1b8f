# Sharing disks and links

## Problem

Large requests yield while any volume of the zone sends small ones, which in production is always. Single rounds of 4 s
with `f22f599` on a busy machine, so only a guide:

| | Disk | tmpfs with 200 Mbit/s links |
|---|---|---|
| Bandwidth that bulk writes keep beside the normal load | 40% | 94%, with the others' p99 at 18x |
| Ratio between the shares of unlimited neighbours | 19x | 4.6x |
| Longest request with bulk writes on every volume | 0.5 s | 32 s |

With TLS, one volume wrote 250 against 444 MiB/s (tmpfs). libcrypto took 28% of the CPU time, `memmove` 9% and the kernel
48%, so the copies come before the cipher.

Two things went wrong in measuring. The disk stalls after heavy writes, so a baseline that follows a bulk round had a p99
of 206 ms; it must come first. And Ceph did not carry the benchmark's default rates on that machine.

## Options

| Option | Verdict |
|---|---|
| A weighted fair queue in front of each disk and socket | Not built. It does not see the real queue: on one machine six servers share a device, and on separate ones the queue is in the network ([gateway-flow-control.md](gateway-flow-control.md)) |
| Each heavy sender follows its own delay | That was `CongestionWindow`. Noise holds it at its floor, and applied to small writes it would prevent group commit |
| The light volumes' latency sets an equal credit for the heavy ones | Chosen. Equal windows through one FIFO give equal rates, and without light volumes nothing yields |

The rules are in [docs/fair-sharing.md](../docs/fair-sharing.md). The reasons for the less obvious ones:

- **The servers keep the normal latency,** not the gateways as first planned. Only a server knows whether a heavy
  volume was active during a sample. Gateway threads run the same controller for their own link and processor.
- **Calibration** replaces a stale normal latency, which would otherwise hold bulk traffic at its floor for good.
  It follows the host's monotonic clock. By calculation, servers on one device that calibrate at different times measure
  each other's load, and the normal latency drifts to three times its value.
- **The floor** is half of the recent peak rate times the normal latency. Less in flight cannot explain the excess, so a
  hot volume is not throttled at once for a fault elsewhere.
- **A volume becomes heavy only after 100 ms,** because the large requests of a mixed guest set its p99.

## Steps

`catena_sharing_sim`, seed 1, simulated: six servers, 3,840 small requests/s. Each cell is the bandwidth that one
1 MiB writer keeps, and the other volumes' p99 against its value alone. The slow disk has 600 small requests/s.

| Change | Default disk | Disk ten times slower |
|---|---|---|
| The throttle (`98dd867`) | 4%, 2.25x | 6%, 1.68x |
| Credit, latency factor 1.7, four fragments per credit (`c418789`) | 17%, 1.61x | 13%, 1.68x |
| Factor 2.0 | 28%, 1.97x | 19%, 1.89x |
| Factor 2.0 with two fragments | 25%, 1.98x | 17%, 1.86x |
| Factor 2.0 with eight | 30%, 1.99x | 16%, 1.78x |
| Factor 3.0 with eight | 52%, 2.99x | 32%, 2.38x |
| Factor 1.9 with four, no bulk scheduler, large records forwarded before the sync | 26%, 1.86x | 18%, 1.80x |
| And two groups of large records in flight (kept) | 30%, 1.89x | 21%, 1.91x |
| Four groups | 34%, 1.89x | 29%, 1.86x, but 108 instead of 120 MiB/s alone |
| Eight groups | 35%, 1.85x | 14%, 2.03x, and 90 MiB/s alone |

**The guess that credit alone gives 70% at 2x was wrong.** The controller holds its target, and the p99 follows the
factor closely, but it only selects a point on a curve. The probable cause of the curve is the store: groups become
durable in log order, so a small write waits for the bulk data before it, and overlapping groups moved the curve. The next
step is to write a large record's data before its log entry joins a group. Reads, which have no such order, keep about 60%.

A queue limit of 30 ms overflowed the simulated links' 20 ms buffers: a lone writer had 51 MiB/s on 1 Gbit/s, against 18
before the change and 112 with 10 ms. At 200 Mbit/s the fixed 1 MiB still overflows them, and servers get slowness
verdicts, as they did before. That model has no TCP congestion window. In one storm run on such links the initial fill
alone started chain changes, which the older code had not; other changes landed in between, and it was not bisected.

The allowance of 1.3 times the normal p99 was added for hosts whose tail comes from stolen processor time. It was not
measured by itself. Sweeps of 4 s on virtual machines of 8 cores decided nothing: the p99 alone varied from 0.7 to 20 ms.

Backlogs and catch-ups, in `catena_storm_sim --servers 30 --fault 5`, one seed, together with other changes of the same hours:

| Links | Untouched p99 at the onset, before and after | During the heal |
|---|---|---|
| 10 Gbit/s | 1.27x, 1.18x | 1.06x, 1.05x |
| 400 Mbit/s | 9.2x, 3.6x | 1.15x, 1.20x |

## Open faults

- With the final code the simulated writer keeps 30% at 1.88x, 26% at 1.87x on the slow disk, and 44% at 1.72x on 1 Gbit/s.
  On the slow disk it has 93 MiB/s alone instead of 120, probably because of the queue limit.
- When 16 bulk writers start together on 1 Gbit/s, their bursts overflow the links. Over four seeds the first second's p99 was
  344 to 932 ms, and two had 64 chain changes. With `kBurstOvercommitFactor` at 2 it was 146 to 207 ms, without a change.
  That is not adopted yet, because its effect on mixed guests is not measured.
