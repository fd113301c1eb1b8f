# The slow-server drill, and stricter verdicts

## Problem

No tool measured what one bad server does to guests. `bench/failover.py` covered SIGKILL and SIGSTOP on eight volumes,
and the drills judged only untouched volumes, which a slow server leaves alone by definition. Several verdicts of the
other drills could also pass without evidence.

## Injecting link faults on one machine

| Option | Outcome |
|---|---|
| `netem` | Not in every kernel, and not in the one used here |
| nftables for loss and size, HTB for the rate, something else for delay | Three mechanisms, and no delay |
| One server's packets go through a TUN device and a thread | Chosen. Delay, loss, size, direction and rate are five lines of one function |

The thread also measures the link's rate for 0.9 s before the fault, so "capped below its load" needs no figure that
depends on the workload's skew. A slow disk and a shortage of CPU need control groups and a real disk. The local drill
leaves them to the operator, and prints "not applicable".

## Mistakes in the first judge

- Each fault was compared with the 5 s before it. With `f22f599`, a busy volume's backlog from lost large packets
  lasted 50 to 75 s, through the next three faults. Their ratios were then 0.9, against a "fault-free" p99 of a minute,
  and their return checks passed. The median over all faults now limits the fault-free p99. The backlog still spoils the
  later faults' own figures, so those are measured in runs of their own.
- The return began with the second in which the fault ended, of which 0.9 s were still the fault. Pauses of 300 ms
  then failed the return check with 61x. It now begins at the nearest whole second.

## The other verdicts

| Verdict | Before | Now |
|---|---|---|
| Untouched p99 | Pooled from the fault to the end, so a longer run improved it | Each phase by itself, with the worst second beside that of the baseline |
| Heal within 60 s | Passed whenever over 5% was missed | "Not applicable", which the JSON report gives as null |
| Copied bytes | Against all blocks written in the absence: 0.53 to 0.98x, so up to twice the copying passed | Without the blocks that guests overwrote before the catch-up ended: 0.97, 0.99 and 1.00x in three small drills |
| Budget | The servers' counters every 250 ms, for which the test allowed 1.5x | Captured packets, and the test allows 1.0x |

Counting each block once, at its last write before the rejoin, also replaced the quadratic table of
[distributed-drill.md](distributed-drill.md) by one counter per window.

Recovery connections already had their own DSCP class, so a packet filter of five instructions selects them. A counter
in nftables would have had to be polled, like the servers' own. A `limit` rule is a token bucket, which permits more than
the budget in one window. The capture holds 1.01 to 1.02 times the bytes that the servers count; the rest is headers and
requests. Where the budget binds, the highest window was 90 to 91% of it. A wrong guess: retransmissions after a cut, and
the requests of many tiny catch-ups, would push it over 100%.

The class is set by the code under test, so the check also fails if it captures less than the destinations received.
The first version compared with the bytes sent, and failed at 0.98x when cuts discarded the sockets' buffers. On
separate machines the budget still rests on the counters.

## What the drill measured on the way

Three runs each on one machine, and one on separate ones. `docs/performance.md` has the last figures.

| Commit | Crash | Hang | Hang on separate machines |
|---|---|---|---|
| `f22f599` | 281 to 407 ms | 1.6 to 1.7 s | 1.1 s |
| `38b8ac8`: leases are revoked, and two fixed waits are gone | 182 to 212 ms | 1.4 to 1.7 s | |
| `d5a4286`: probes, with a tolerance of at least 25 ms | 16 to 33 ms | 49 to 57 ms | 155 ms |
| `673fc6b`: at least 40 ms | 17 to 30 ms | 70 to 76 ms | 1.1 s |

The last hang on separate machines took as long as the heartbeat timeout, and so did one of the three local runs with
lost inbound packets. The cause was not found. At `d5a4286`, 314 volumes had not healed 30 s after the last fault on separate
machines; after `0439e20` all did.

A power loss of 4 of the 10 hosts for 22 s (`61b8c92`, one run) showed what the verdict by phase adds. The untouched p99 was
0.98x in the onset, 1.19x in the outage and 1.36x in the heal, while the pooled write p99 of 1.19x would have passed.
