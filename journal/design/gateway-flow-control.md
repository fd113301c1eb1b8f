# Large writes beside a quiet volume

The marks and pauses of this entry were replaced by a [credit for each volume](fair-sharing.md).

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

## Second step: enforce the window only while somebody gains

The adaptive window then applied only for one to two seconds after a volume with no large write in
flight has sent a small request, on any thread of the gateway.

| | Window | 1 writer alone | 8 writers alone | 8 writers with the quiet volume | Quiet p50, ms | Quiet p99, ms |
|---|---|---|---|---|---|---|
| Disk | No bulk load | | | | 1.2-1.5 | 2.5-5.8 |
| | Fixed 4 MiB | 445-489 | 495-526 | 461-492 | 830-914 | 1,644-1,795 |
| | Conditional | 446-506 | 488-509 | 429-480 | 8.4-9.0 | 29-42 |
| tmpfs | No bulk load | | | | 0.8-1.0 | 1.9-2.2 |
| | Fixed 4 MiB | 799-823 | 1,454-1,583 | 1,439-1,502 | 15-34 | 39-187 |
| | Conditional | 816-848 | 1,242-1,455 | 1,401-1,506 | 3.5-5.6 | 13 |

That left two gaps. Eight writers at the floor still have 2 MiB in flight, which takes 4 ms on this disk.
And the signal was local: beside writers on other gateways, the quiet volume's p99 was 432 ms.

## Decision: a mark from the servers, and pauses below one transfer

Priority for small records inside a server ([bulk scheduling](store-bulk-scheduling.md)) cannot close
these gaps when servers share a device, because a flush waits for every byte that any of them has written.
So the senders must hold back. Each member rates its latest sync, the highest rating travels down the chain
with the progress, and the reply carries it. Reads work the same way.

| Mark | Meaning | The gateway's reaction, per volume and direction |
|---|---|---|
| None | No volume sends only small requests | 4 MiB in flight |
| Shared | Some volume does | The adaptive window |
| Congested | And the sync took longer than its target | The window halves per round trip. At one transfer, a pause grows by the minimum latency per mark and shrinks by an eighth of it per other reply. |

The pause is at most 8 minimum latencies and 20 ms, so large transfers cannot starve. Holding them at the
head was rejected: the gateway would take the wait for a stall, and resend.

**The first version changed nothing** (p50 42 ms). A server marked replies only if it had small requests
itself, and three of the six servers did not hold the quiet volume, yet filled the same disk. With three
servers it worked. Servers cannot know what they share, so heartbeats now spread "has small requests"
through the zone within half a second. In a production zone that is always true anyway.

Tuning on an otherwise idle machine, with seven writers at depth 16 on other gateways. Alone, the quiet
volume had a p50 of 0.77 ms and a p99 of 1.7 ms.

| Target | Pause shrinks by | Quiet p50, ms | Quiet p99, ms | Bulk MiB/s |
|---|---|---|---|---|
| 1 ms | 1/4 | 1.2 | 6.6 (one of two rounds disturbed) | 215 |
| 1 ms | 1/10 | 1.2 | 3.5 | 236 |
| 1.5 ms | 1/4 | 1.1 | 3.5 | 251 |
| 2 ms | 1/4 | 1.5 | 3.8 | 409 |

A target of 1.5 ms was chosen first, and had a trap. Pauses let the threads sleep, a transfer between
sleeping threads alone takes nearly 1.5 ms, and so the marks never stopped: a single writer got 29 to 167 MiB/s
in four of five rounds, against 140 to 197 with 2 ms. The target became the highest of 2 ms, 4 times the fastest
sync, and twice the fastest sync of a full transfer. The last two terms are for disks slower than this one, and
only unit tests cover them.

## Finer steps, a larger window, and a target for reads

Three faults remained. Reads were rated against the target for syncs, whose last term an unpaced prefill
raises and reads never lower. A step of one whole latency overshot, and left the disk idle. And a window of
twice the minimum latency did not fill the chain of a single writer.

An idle machine, [huge pages](disk-io.md#huge-pages), no trims, three alternating rounds. Alone, the quiet
volume had a p99 of 1.4 to 2.0 ms. Without it, eight volumes wrote 940 to 1,160 MiB/s and read 2,510.

| Bulk load | Target, ms | Pause steps, up and down | Window, in minimum latencies | Quiet p99, ms | Bulk MiB/s |
|---|---|---|---|---|---|
| 7 writers | 2 | 1, 1/8 | 2 | 3.3-3.6 | 517-733 |
| | 2 | 1/4, 1/8 | 2 | 3.3-5.8 | 677-796 |
| | 2 | 1/4, 1/8 | 3 | 3.8-4.2 | 709-765 |
| | 2 | 1/4, 1/16 | 3 | 3.5-3.6 | 697-765 |
| | 1.5 | 1/4, 1/8 | 3 | 3.1-5.8 | 595-807 |
| 1 writer | 2 | 1, 1/8 | 2 | 1.8-2.4 | 477-538 |
| | 2 | 1/4, 1/8 | 2 | 1.8-2.0 | 448-542 |
| | 2 | 1/4, 1/8 | 3 | 2.2-2.9 | 662-766 |
| | 1.5 | 1/4, 1/8 | 3 | 2.2-2.4 | 603-868 |
| 7 readers | 1 | 1, 1/8 | 2 | 4.8-5.4 | 1,636-1,732 |
| | 1 | 1/4, 1/8 | 2 | 4.9-6.0 | 1,817-1,910 |
| | 0.6 | 1/4, 1/8 | 2 | 2.8-3.4 | 1,584-2,013 |
| | 0.6 | 1/4, 1/16 | 2 | 2.9-3.8 | 1,586-2,462 |
| | 0.6 | 1/4, 1/8 | 3 | 3.1-4.0 | 1,390-2,544 |

Chosen: steps of 1/4 and 1/16, a window of 3, and 1.5 ms for syncs, whose trap no longer appears. Reads get
half of that, or twice the fastest large read. 0.6 ms was too close to the estimated time that one fully fragmented
transfer needs on an idle disk.

0.75 ms was too close as well. A single reader of a volume that had been overwritten at random fell from 370
to 82 MiB/s beside the quiet volume, on a busy machine. On an idle one, where it reads about 600 MiB/s alone and
the quiet p99 is 1.6 to 1.7 ms:

| Allowance for a read's disk requests | One such reader, MiB/s | Quiet p99, ms | Beside seven readers |
|---|---|---|---|
| The whole target doubles at 64 requests | 575-605 | 5.5-6.7 | 7.6-7.7 |
| 4 µs each, added to the 0.75 ms (chosen) | 423-437 | 3.2-3.5 | 4.5 |

The whole change, before that allowance, against commit `1faff9f`, including the huge pages, with the trims of `bench/compare.py` and
`capacity=1G`. Median and worst of three alternating rounds:

| Beside | Quiet p99 before, ms | After | Bulk MiB/s before | After |
|---|---|---|---|---|
| Nothing | 1.7 (2.0) | 1.9 (2.1) | | |
| Seven writers | 7.5 (36.7) | 3.6 (6.8) | 345 (296) | 460 (291) |
| One writer | 2.5 (2.8) | 2.7 (3.4) | 382 (327) | 543 (526) |
| Seven readers | 7.9 (8.1) | 3.3 (3.7) | 1,893 (1,712) | 2,045 (2,019) |
| Eight writers without a quiet volume | | | 700 (685) | 1,039 (1,006) |

## A regression, and a lower target

The quiet volume's p99 beside seven writers later measured 2.8x its value alone. The parameters were switched on one
running cluster, on two idle machines, with trims. Median p99 in ms of three or four rounds, and bulk MiB/s:

| Target, ms | Pause steps | Window | First machine, 1.67 ms alone | Second machine, 1.74 ms alone |
|---|---|---|---|---|
| 2 | 1, 1/8 | 2 (before `ed527cf`) | 3.44 at 501 | |
| 1.5 | 1/4, 1/16 | 3 (`ed527cf`) | 3.77 at 511 | 3.34 at 393 |
| 1.5 | 1, 1/8 | 3 | 3.41 at 441 | |
| 1.5 | 1/4, 1/16 | 2 | 3.24 at 420 | 3.42 at 448 |
| 1.25 | 1/4, 1/16 | 2 (chosen) | | 2.77 at 325 |
| 1.1 | 1/4, 1/16 | 2 | | 3.01 at 305 |
| 1 | 1/4, 1/16, up to 32 latencies | 3 | 2.52 at 278 | |

So `ed527cf` cost about a tenth. The rest of the change in the ratio was its denominator: the p99 alone lies between
1.5 and 2.4 ms, depending on the host, while the target fixes the p99 beside the writers at 3.3 to 4.1 ms on every
host. The window alone helped on one machine of two; the target is what counts. Below 1.25 ms the gain is uncertain,
and a single writer falls further: 640, 480 and 390 MiB/s at 1.5, 1.25 and 1.1 ms.

The two programs alternately, six rounds of 3 s: 3.41 ms at 447 MiB/s before, and 2.97 ms at 349 MiB/s after. On a host
that withheld CPU time they did not differ (3.8 and 4.1 ms). The target for reads stays at 0.75 ms.

## The price

While any volume sends small requests, large reads lose about 30% of their bandwidth on this disk, and large
writes up to two thirds. They lose more if small requests alone keep a disk congested. The tables above bound what
tuning can do: no setting gave seven writers more than 810 MiB/s, and a higher target of 3 ms, in a disturbed run,
gave 7% more bandwidth than 1.5 ms for a p99 that was half as high again. A short queue means a flush for every one or two
transfers instead of one for several MiB, and three copies share that disk.

A volume's writes leave the gateway in order, so its own small writes wait behind its paused large ones.
