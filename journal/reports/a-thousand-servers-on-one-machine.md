# 1,000 servers and 140,000 volumes on one machine

`bench/mass_fault.py --servers 1000 --volumes 140000 --usage 0.5 --baseline 6s --snapshot-volumes 20`, on an idle machine with 32 cores and 128 GiB: 28,000 requests/s, stores in tmpfs,
no TLS, and a snapshot and a clone of 20 volumes about every second. One run of each. The load keeps 25 or 26 cores busy before any fault, so every fault saturates the machine.

The columns are `722d3f77` with this drill (`87c67afe`), and the same with the faster rejoins of `2c579247`. Both precede the exclusion after a mass crash.

| | `722d3f77` | With `2c579247` |
|---|---|---|
| Creating the volumes; prefill | 12 to 15 s; 22 to 24 s | 12 s; 22 s |
| Fault-free write p50, p99 | | 4.8 to 5.6 ms, 23 to 26 ms |
| **20 s cut of 300 servers:** three copies after | Not healed when the run ended, over 60 s later | 32 s |
| Resume of 86,110 volumes: p99, longest | | 1.98 s, 2.64 s |
| Untouched p99: onset, outage, heal | | 4.5x, 2.4x, 5.7x; 415 ms in the 2 s of reconnection, 40 to 60 ms during the rejoins |
| Config answers, p99; the fault's CPU time | | 637 ms; 112 s |
| **Restart of 444 servers:** three copies after | Not healed, likewise | 32 s |
| Untouched p99 | | 1 to 2 s, for the 20 s that killing, changing the chains and starting took |
| Config answers, p99; the fault's CPU time | | 1.7 s; 157 s |
| **Loss** of one server, and of 50, at 70% usage | Three copies after 1.9 and 27 s. The run's timeout ended it before the second 50, with no read-back or `fsck` | Not run |
| **`site-restart`**, 9 of 900 servers missing, 60,000 volumes | Not run | All 1,422 waiting volumes resumed within 1.66 s of the command, p99 1.59 s |

In the three runs that finished, no read was wrong in 6.9 million requests and 1,876 snapshots with a clone, and `fsck` found no leaked, missing or diverged replica.

## What broke

- **The drill could not create the volumes,** because one request creates at most 100,000.
- **The drill failed `correctness` in all three runs** on 1 to 17 errors of its own snapshot load; the first of each was the documented refusal of a command whose chain does not answer for 8 s. Only the first
  is printed. The drill now repeats that command (`f747dfca`).
- **It needs about 80 GB and idle cores.** A first attempt beside 70 compilers never reached its baseline, and was ended with 3 GB free.
- **The simulator is too slow for a heal at this size.** `catena_capacity_sim mass-cut --servers 1000 --volumes-per-server 140 --rate 1429` was in its fault, between the third and seventh simulated second,
  after 50 minutes of CPU time, and had 27 GB. It was ended without a result.

A wrong guess: the drill takes 22 s to list the volumes under load, which looked like a page that costs time for every volume. The code reads only the page. The cause was not measured.
