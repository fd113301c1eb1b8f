# Blocking or polling

## Problem

A lone durable write took 950 µs, and the disk accounts for about 250 µs of that. A write wakes a
sleeping thread at least seven times on its critical path: the gateway twice, each server for the
record, and again for the disk and the predecessor's progress. In a virtual machine each wake-up of an
idle core costs tens of microseconds, for the sender as well as the receiver.

All figures: `bench/compare.py` on an otherwise idle 32-core virtual machine, variants alternating,
median of three rounds.

## How long to poll

First version: poll if 60% of the recent waits were shorter than the limit. The store still used two
writes and a flush per commit.

| Limit | Write, depth 1, p50 | Read, depth 1, p50 | 1,000 writes/s: p50 | and server CPU per write |
|---|---|---|---|---|
| none | 901 µs | 307 µs | 1,294 µs | 833 µs |
| 100 µs | 885 | 373 | 1,278 | 843 |
| 300 µs | 573 | 135 | 1,024 | 1,815 |
| 1 ms | 573 | 135 | 893 | 3,074 |

- A short limit is useless. The waits are measured while the other threads still sleep, so they exceed
  the limit and polling never starts.
- At 60%, sparse traffic polls too: each write has several short waits and one long one. That tripled
  its CPU cost. The threshold is now 90%, with a limit of 1 ms.

Spinning on `pause` instead of `sched_yield` made no measurable difference (631 against 647 µs), so the
loop yields, which lets a thread that was woken on the same core run.

## Result

| | Blocking | Adaptive polling |
|---|---|---|
| Write, depth 1, p50 / p99 | 754 / 1,688 µs | 352 / 721 µs |
| Read, depth 1, p50 / p99 | 250 / 647 µs | 118 / 221 µs |
| One volume at depth 16 | 11,800 writes/s | 19,100 writes/s |
| 8 volumes at depth 32, disk | 82,000 writes/s at 33 µs of CPU | 85,000 at 69 µs |
| The same on tmpfs | 178,000 at 23 µs | 260,000 at 23 µs |
| Reads on tmpfs | 493,000/s | 795,000/s |
| 1,000 writes/s, p50 and CPU | 991 µs, 552 µs | 1,032 µs, 593 µs |

The price is a whole core per busy server even when the disk is the limit, and sparse traffic gains
nothing. `max_poll_duration = 0` selects blocking.

## Polling and reads from the disk

One run read 117,000 to 128,000 blocks per second with polling and 136,000 to 147,000 without, and a second
agreed. The guess was that polling makes the batches of disk requests smaller. Two remedies were built: no
polling while more than 4 or 16 disk requests are in flight, and holding new requests until they number a
quarter or half of those in flight. Neither gained, and in a third run polling won (109,000 to 152,000
against 113,000 to 123,000). The host's variation is larger than the effect, so both were removed.

A later test switched polling off in all processes, in slices of 0.25 s, and gained 15% (158,000 against 139,000).
Switching it off in the servers alone gained nothing. So a rule was built by which any read slower than 1 ms suspends
polling for 4 ms, in servers, gateways and the load generator. On the next machine it lost 10% (118,000 against
136,000), as did no polling at all, and it raised the open loop's median from 1.8 to 2.0 ms. The sign depends on the
host, and the rule was removed.

## When cores are scarce

A loop reads the number of runnable threads from `/proc/loadavg` at most every 10 ms, and polls only
while it is at most three quarters of its usable cores. Polling threads count themselves, so they
cannot crowd out work. This does not see a cgroup's CPU quota; set `max_poll_duration = 0` under one.

## Pinned processes

That rule compared the whole machine's runnable threads with the process's own cores, so a pinned server on a busy host never polled. A pinned
loop now reads its own run-queue delay from `/proc/thread-self/schedstat`, and stops polling for 1 s when that exceeds a tenth of the time.
Per-core idle times from `/proc/stat` were rejected unbuilt: they tick every 10 ms, count the poller itself, and are costly on large machines.

`bench/pinned_write.py`, tmpfs, TLS, depth 1, four alternating runs on an otherwise idle virtual machine whose host was busy:

| µs | `ea31581` | Now |
|---|---|---|
| Dedicated cores, p50 | 827, 762, 770, 598 | 532, 516, 260, 532 |
| p99 | 3,441, 3,310, 3,473, 1,556 | 2,753, 2,720, 1,556, 1,196 |
| Cores shared with busy threads, p50 | 541, 492, 471, 471 | 459, 512, 459, 455 |
| p99 | 6,488, 4,981, 4,325, 2,654 | 3,342, 5,964, 2,556, 1,622 |

The median falls to 0.68x, and the target of half is met in one run only. The likely reason, not confirmed: the benchmark's config replicas and etcd
are not pinned, so they run on the only idle cores, and each visit costs a second of polling.
