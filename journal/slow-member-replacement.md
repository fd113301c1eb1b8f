# What replaces a slow member

All figures are simulated, with `catena_capacity_sim` at `050fe7c` and seeds 1 to 3.

## Two members, or two and a temporary third

The commit "Give a chain that loses a member a temporary third" holds the second design, and the next one removes it.
`--servers 12 --servers-per-host 1 --rate 300 --fault-seconds 6 --heal-seconds 14`, scenarios `hang` and `long-pauses`:

| | Two members | With a temporary third |
|---|---|---|
| Longest request | 71 to 74 ms | 74 to 78 ms |
| p99 during the fault | 0.97 to 1.02x | 1.04 to 1.05x |
| Worst second of the return | 1.1 to 1.5x | 5.4 to 14x |
| Volume-seconds below three full copies | 12 to 17% | 12 to 17% |
| Chain changes | 402 | 402 |

The third stores new writes a third time, and would let a chain survive a second failure without a new member. That benefit
was not measured. It is no copy of the older data. We expected its cost at the onset, but it was at the return, whose cause
was not profiled. Two members stay.

## Two slow members

Only one may leave, and the scheduler awaited that one for ever. It now starts a copy once both have a penalty of two verdicts,
which is about 4 s of slowness. A first draft stopped awaiting the dropped replica instead. That would have allowed its deletion,
although it is the cheapest third copy if its server recovers. A slow member beside a dead one gets no copy, or one false
verdict in a mass fault would start many.

With ten hosts (`short-of-cpu --servers 30`, seed 1) the p99 stayed at 1.5 to 3.4x until the fault ended. It is now 1.0x from 6 s on.

A wrong guess was that these chains caused the 9.7x. That was the time until the last slow server had its verdict. With 20
hosts the shared chains set the p99 in only one seed of three.

## Detection time against false verdicts

`--servers 12 --rate 300`; `--failure-timeout-ms` sets the least tolerance, and `--noise-ms` 0.2, 0.5 and 1 the pauses. The
counts are the verdicts in three runs of 25 s without a fault, with the mean share of volume-seconds below three copies.

| Least tolerance | Longest request of a hang | Pauses up to 20 ms | Up to 50 ms | Up to 100 ms |
|---|---|---|---|---|
| 10 ms | 22 to 23 ms | 6, 2.9% | 3, 2.3% | 5, 2.2% |
| 20 ms | 35 to 42 ms | 2, 2.5% | 9, 5.5% | 5, 5.0% |
| 40 ms, the default | 68 to 74 ms | 0 | 2, 1.8% | 11, 8.8% |
| 100 ms | 163 to 180 ms | 0 | 0 | 0 |

A hang costs about twice the tolerance, and false verdicts begin where pauses reach the tolerance. Below that, a lower tolerance
adds few, probably because the zone's noise then raises the threshold. With pauses of 50 ms, no tested value meets both the 100 ms
of a hang and the 0.1% of volume-seconds.

## Still open

- A server that loses 29% of its processor in slices of 9 ms has a lag near the tolerance. With ten servers on ten hosts at
  300 requests/s each, only one of the two slow ones left its chains in 12 s.
- The new copies are not ordered by the volumes' request rates, and may read from the slow member.
- Two slow hosts were not measured on separate machines.
