# TLS speed, and large frames on a shared connection

**Status: the VAES cipher's effect on a volume's bandwidth is not measured.**

One volume's 1 MiB writes, three servers, tmpfs, 8 cores, three alternating runs of 1.2 s:

| Code | Plain, MiB/s | TLS |
|---|---|---|
| Before | 1,159 to 1,412 | 482 to 598 |
| Frame scheduler, and decryption into the final buffer | 865 to 1,343 | 511 to 563 |
| Also a fixed 32 KiB of unsent bytes per socket | 768 to 1,214 | 423 to 453 |

The guess that the copies matter most was wrong. OpenSSL 3.0 encrypts 2.7 GB/s, so a middle member's two passes take
0.72 ms per MiB, against 0.85 ms for a whole plain write. Intel's multi-buffer library reaches 9.6 GB/s with VAES. It is
an OpenSSL provider, which avoids a record layer of our own, and adds 13 MB to the program. Kernel TLS was unavailable.
Because of the last row, the unsent bytes now follow the throughput.

## Connection timeouts

Bulk writes on eight volumes through one link of 200 Mbit/s with a queue of 300 KB:

| Code | Timeouts per run |
|---|---|
| Before | 16 |
| A timeout that grows with the round trip (removed: a short queue loses packets without delay) | 33 |
| 15 s while a connection loses packets and makes progress | 29, 25 |
| The same with credit | 4, 5 |

Only credit shows a gain, and the target of no timeout is missed. With queues of 4 and 64 MB none timed out.

## Against f22f599

`bench/fair_sharing.py` at 014371a, one round on each of three machines with 8 cores and a disk. The new code always ran
second, right after the other's overload, so the apparent loss needs an alternating repeat.

| | f22f599 | New |
|---|---|---|
| Peak 4 KiB writes/s | 87k, 78k, 97k | 53k, 68k, 38k |
| Depth-1 p50, µs | 303, 319, 348 | 430, 373, 463 |
| Goodput at depth 512 for 60 s, of that peak | 163, 165, 135% | 253, 158, 314% |
| p99 2 s later at half the peak, of normal | 0.78, 2.05, 0.99 | 0.06, 0.76, 0.70 |

Mixed sizes at 500 requests/s on tmpfs of a busy machine, three alternating rounds of 30 s, had a p99 of 8.3 ms with
f22f599, 7.3 ms with the new code and 13 ms with Ceph.

## Left

The gateway still has its backoffs. The intended retry budget has one FIFO per server, a tenth of a retry per answer, and
100 retries a second that the servers share round robin.
