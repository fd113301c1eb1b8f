# Draining the backlog after a stall

## Problem

After a mass fault two thirds of the volumes hold a second of requests. `BacklogPacer`
([recovery-pacing.md](recovery-pacing.md)) released them at 1.25 to 3 times the gateway's usual rate. In the capacity
simulator the chains were back 1.0 s after the cut, but the last late request finished after 2.5 s, with idle servers.
More than half of all late requests were the pacer's. The untouched volumes still suffered, because a turn sent a whole
window of up to 256 messages to one chain.

## Decision

`BacklogQueue` bounds the cost in flight instead of the rate, so answers clock it and it uses whatever capacity is spare.

- The credit approaches U × (1.5 / x)^4. U is the cost that the thread usually has in flight, and x the latency of the
  paced messages divided by the usual one.
- A turn sends 32 KiB of cost, which is four blocks. A volume leaves the queue when its window is empty.
- A limit on messages in flight was rejected earlier because a volume that stalls again holds its share. Charges now
  expire after 25 to 50 ms.

## Measurements (simulated)

`catena_storm_sim --servers 30 --volumes-per-server 30 --fault 4 --heal-timeout 0.1`, seed 1, on `ea31581`. "Busy
processors" adds `--slowdown 3`, and "narrow links" `--link-bandwidth 70e6`. Each cell has the requests that took over 20
ms, the time until the last of them finished, and the untouched volumes' p99 against their baseline.

| | Ample capacity | Busy processors | Narrow links |
|---|---|---|---|
| `BacklogPacer` | 29,800, 2.48 s, 2.03x | 32,900, 3.02 s, 8.5x | 29,900, 2.52 s, 9.7x |
| Credit at x = 2, turns of 256 KiB | 13,400, 1.13 s, 1.50x | | |
| Turns of 64 KiB | 13,400, 1.14 s, 1.25x | 17,900, 2.25 s, 4.8x | 13,800, 1.31 s, 2.5x |
| Turns of 32 KiB | 13,400, 1.12 s, 1.23x | 16,900, 2.10 s, 5.4x | 13,400, 1.21 s, 2.6x |
| The same at x = 1.3 | 13,800, 1.26 s, 1.17x | 18,200, 2.49 s, 3.0x | 14,200, 1.45 s, 2.4x |
| 64 KiB, x = 1.3, paced for twice the stall even when drained | 14,000, 1.26 s, 1.18x | 20,900, 2.61 s, 4.0x | 15,400, 1.59 s, 2.3x |
| 64 KiB, x = 1.3, steered by the unpaced volumes' latency | 13,700, 1.13 s, 1.21x | 18,100, 2.24 s, 4.6x | 14,400, 1.36 s, 2.3x |

The window gives the drain time, and the small turns most of the untouched volumes' gain. Whose latency steers makes no
clear difference, and the paced messages' own is always available.

### The floor

On 215 machines, chains differed 20-fold in latency, and timeouts paced slow volumes without any fault. Their latency
would hold the credit at its minimum for all, so it keeps a share of the usual rate. The first guess was the whole usual
rate, as in the pacer. That gave away the protection. These runs are of a slightly later commit, at x = 1.5:

| Floor, of the usual rate | Busy processors | Narrow links |
|---|---|---|
| 1 | 16,200, 1.57 s, 7.7x | 12,900, 1.22 s, 2.9x |
| 0.5 | 16,200, 1.67 s, 5.4x | 13,100, 1.25 s, 2.4x |
| 0.25 (chosen) | 16,400, 1.79 s, 3.6x | 13,200, 1.28 s, 2.2x |
| 0 | 17,200, 1.95 s, 2.6x | 13,300, 1.29 s, 2.0x |

Together with the faster verdict on a mass fault, the three cases give 4,800, 1.07 s, 1.08x; 4,700, 1.04 s, 4.4x; and
4,700, 1.04 s, 1.45x.

## What remains

- With busy processors the untouched p99 is still 3 to 4 times its baseline in the first 5 s. The survivors then also run
  the chain changes, and carry the whole load on 70% of the servers. How much of that is the backlog was not separated.
- With `--slowdown 4` or links of 35 MB/s, the survivors cannot carry the load at all, and no variant drains.
- Only the turns of one gateway thread are ordered. A gateway with more threads gets more.
