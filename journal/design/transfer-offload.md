# Worker threads for TLS and sockets

Built, measured and removed. Commit `b83d3172` holds the code and its tests.

## Problem

One thread serves a volume on each node, and over half of its time under load is OpenSSL and socket calls, which need no volume state. Without them it could be twice as fast.
[A network thread](data-path-trade-offs.md#one-or-several-threads-per-server) had lost before, because every message crossed it and every buffer needed an atomic count.

## Design

A connection lent its TLS session and socket to one of two workers for one turn: encrypt and send what is queued, then receive and decrypt. The worker only read the queued buffers and
returned new ones, so no count was shared. A turn was lent only for 32 KiB or more, on the data lane, within 10 ms of a backlog of 128 KiB, and while the machine had idle cores.

## Steps

`bench/one_volume.py` on a busy machine, with the check for idle cores forced. Ratios to the same program without workers; single runs differed by 1.4x.

| Step | One QEMU client | One volume, 4 KiB | 1 MiB | One server |
|---|---|---|---|---|
| Workers that sleep at once, from 64 KiB | 0.75 to 0.94 | 0.65 | 0.9 to 1.1 | 1.1 to 1.3 |
| They poll for 300 µs | | 0.9 | 1.1 to 1.4 | 1.4 |
| Turns from 32 KiB, and every socket is read in portions of 64 KiB | 0.5 to 0.6 | 1.0 to 1.7 | 1.1 to 1.7 | 1.2 to 1.8 |

The first step lost because a volume at depth 256 is also bound by latency: its megabyte moves as four batches of 256 KiB, through seven stages instead of four. The QEMU client's loss led to the rule about a backlog.

## Result

An idle machine, the final design, three runs, median and range:

| | Without workers | With | Ratio |
|---|---|---|---|
| One QEMU client, writes/s | 30,600 (30,500 to 32,700) | 31,000 (30,400 to 32,000) | 1.01 |
| Depth 1, p50 in µs | 128 (126 to 130) | 139 (139 to 152) | 1.09 |
| 16 KiB at depth 16, writes/s | 21,700 (20,900 to 23,800) | 19,600 (17,400 to 21,100) | 0.90 |
| One volume, 4 KiB at depth 256 | 126,000 (113,000 to 135,000) | 136,000 (132,000 to 138,000) | 1.08 |
| One volume, 1 MiB, MiB/s | 581 (579 to 583) | 765 (720 to 927) | 1.32 |
| One server, 4 KiB writes/s | 120,000 (109,000 to 124,000) | 122,000 (120,000 to 145,000) | 1.02 |

Reading every socket in portions of 64 KiB was worse here: 99,000 writes/s for one volume. A write at depth 1 uses no worker, and its loss is not explained; that cluster always ran first.
In the last row about 24 threads poll, so the check for idle cores probably refused many turns. That was not counted.

## Why it was removed

Only large writes gained clearly, and far less than the 2.5x that was the goal. A virtual machine keeps 16 requests in flight, and such loads lost a tenth, while each busy node took two more cores. The busy machine had
promised more, because there a second thread also gets a second share of the processors.

Keeping it for messages of 256 KiB alone is the next thing to try. Beyond that a volume needs several connections, and a server several threads that each own volumes.
