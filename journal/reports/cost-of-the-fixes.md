# What the fixes of 0.2.1 cost on the I/O path

Several fixes add work to each request: a check of the store's metadata space, the order of writes across a client's
connections, memory admission in the gateway, a watchdog for reads, and `CLOCK_BOOTTIME`. We measured them only together:
`c71fb81` and `9cc8b9d` alternately, three runs each, on an otherwise idle 32-core virtual machine with one disk. The cluster
was `dev up --capacity 4G` with volumes of 256 MiB, and each `catena bench` ran for 8 s. That is small and short.

| | 0.2.0 | `9cc8b9d` |
|---|---|---|
| 4 KiB writes/s, 16 volumes, skewed | 32,200; 31,000; 30,900 | 31,300; 66,600; 60,100 |
| 4 KiB write p50 at depth 1, µs | 397; 422; 438 | 324; 459; 422 |
| 4 KiB reads/s | 122,500; 92,100; 96,200 | 132,000; 87,100; 134,000 |
| 2 MiB writes, MiB/s | 253; 222; 549 | 281; 356; 406 |
| 2 MiB reads, MiB/s | 1,993; 800; 2,023 | 2,448; 1,940; 2,185 |

Identical runs differ by up to 2.5x, so this shows no cost and no gain, and excludes only a large loss. On a busy machine,
large requests had seemed 12 to 72% slower. A client with several connections does pay; the changelog has those figures,
from single runs on a busy machine with tmpfs.

## All fixes up to `bbe545e`

`c71fb81` and `bbe545e` alternately, same method, prefilled volumes. The host's processor time for a whole run was 15% higher,
and the virtual machine's processors waited under 1 s in every run.

| | 0.2.0 | `bbe545e` |
|---|---|---|
| 4 KiB writes/s, 16 volumes, skewed blocks | 98,000; 29,600; 30,800 | 53,100; 29,700; 29,000 |
| 4 KiB write p50 at depth 1, µs | 381; 393; 365 | 381; 365; 406 |
| 4 KiB reads/s | 124,900; 117,600; 130,100 | 117,600; 115,400; 118,200 |
| 4 KiB read p50 at depth 1, µs | 126; 124; 118 | 135; 137; 154 |
| 2 MiB writes, MiB/s | 456; 517; 519 | 464; 687; 495 |
| 2 MiB reads, MiB/s | 2,639; 2,944; 2,509 | 2,925; 3,000; 2,598 |

Small reads lose about 6%, and 9 to 36 µs. The writes vary too much with the disk to show a cost.

## A round of lease requests for each read

`7f41ab7` and `13ff251` differ only by [this fix](../bugs/suspended-host.md). Same method, prefilled volumes. During the third run of the
fix the virtual machine's processors waited 66 s for their host, against under 0.5 s in the other five.

| | Before | After |
|---|---|---|
| 4 KiB reads/s, 16 volumes at depth 16, skewed | 114,300; 119,400; 124,100 | 118,200; 113,400; 80,100 |
| p50 of one volume at depth 1, µs | 126; 116; 124 | 152; 139; 197 |
| p50 at 40,000 reads/s in an open loop, µs | 178; 166; 178 | 223; 207; 3,047 |
| p99 of the same, µs | 401; 389; 582 | 524; 451; 587,203 |
| 1 MiB reads, MiB/s | 2,256; 2,662; 2,201 | 2,455; 2,386; 1,588 |

On loopback a read takes 25 to 45 µs longer. Between machines it should take the longer of the disk read and one round trip;
that was not measured.

## Drills beside 0.2.0

One run each on one machine that other jobs also loaded, so the latencies say little. All four had no wrong read, lost write or leak,
kept the budgets and the reserve, and missed the target for untouched volumes' p99. Both cuts missed the target for resuming.

| | 0.2.0 | `f965271` |
|---|---|---|
| 44 of 100 servers restart, 2,800 requests/s: three copies after | 12.3 s | 10.5 s |
| 30% of 200 servers cut off for 90 s, 4,000 requests/s: resume p99 | 0.91 s | 1.04 s |
| The same: three copies after | 83 s | 139 s |
| The same: peak use of the zone's 3.65 MiB/s | 93% | 53% |

The slower heal fits the [share for repairs](../bugs/ungranted-repair.md): its floor of 8 KiB/s for each of 200 servers is 43% of so small a
budget. We did not repeat the run with a larger one.
