# Large writes beside a quiet volume

## Problem

The gateway first allowed each volume 4 MiB in flight. Eight sequential writers then keep 32 MiB in
the sockets and group commits that every other volume shares. A quiet volume's 4 KiB writes waited
behind all of it. On disk it could not even sustain 500 writes/s at depth 16, so its open-loop
latency grew to a second.

All figures: one shared 32-core machine with a load average of 25 to 80 from other work, 6 servers,
4 gateway threads. "Bulk" is 1 MiB sequential writes at depth 8 per volume, and the quiet volume
gets 500 writes/s in an open loop. Variants ran alternately; ranges cover three runs. Compare only
within a table.

## First comparison, on disk

| Window per volume | 1 writer, MiB/s | 8 writers, MiB/s | Quiet p50, ms | Quiet p99, ms |
|---|---|---|---|---|
| No bulk load | | | 1.4 | 3.1-3.3 |
| Fixed 4 MiB | 405-446 | 475-492 | 596-814 | 956-1,254 |
| Fixed 1 MiB | 210-309 | 370-441 | 17-23 | 32-57 |
| Adaptive from 1 MiB, up to 3x the minimum latency | 198-477 | 391-524 | 22-36 | 40-102 |
| Adaptive from 256 KiB, 3x | 265-447 | 382-512 | 15-23 | 28-75 |
| Adaptive from 256 KiB, 2x | 106-389 | 339-613 | 5.6-11 | 10-22 |

A fixed 256 KiB, tried twice on tmpfs, left one writer with 94 and 217 MiB/s against 449 and 769.

The last row was adopted, on the guess that its one run at 106 MiB/s was noise. It was not. A repeat
gave one writer 113-183 MiB/s against 302-372, and eight writers 410-452 against 506-537. On a busy
machine ordinary scheduling delay exceeds twice the minimum latency, so the window never leaves its
floor. Every window rule that was tried trades throughput against queueing in this way.

## Decision: enforce the window only while somebody gains

The adaptive window now applies only for one to two seconds after a volume with no large write in
flight has sent a small request, on any thread of the gateway.

| | Window | 1 writer alone | 8 writers alone | 8 writers with the quiet volume | Quiet p50, ms | Quiet p99, ms |
|---|---|---|---|---|---|---|
| Disk | No bulk load | | | | 1.2-1.5 | 2.5-5.8 |
| | Fixed 4 MiB | 445-489 | 495-526 | 461-492 | 830-914 | 1,644-1,795 |
| | Conditional | 446-506 | 488-509 | 429-480 | 8.4-9.0 | 29-42 |
| tmpfs | No bulk load | | | | 0.8-1.0 | 1.9-2.2 |
| | Fixed 4 MiB | 799-823 | 1,454-1,583 | 1,439-1,502 | 15-34 | 39-187 |
| | Conditional | 816-848 | 1,242-1,455 | 1,401-1,506 | 3.5-5.6 | 13 |

## What is still missed

The target is a quiet p99 of at most twice its value alone. It is 6 to 7 times on tmpfs and 5 to 17
times on disk. Eight writers at the floor still have 2 MiB in flight, which takes 4 ms at this disk's
500 MiB/s, and a small write shares its sockets, its server threads and its group commits with them.
Going further needs the storage servers to send and commit small records ahead of large ones.

The signal is also local: a gateway that serves only large writes does not yield to a quiet volume on
another host. A flag in the servers' replies would cover that case; it was not built.
