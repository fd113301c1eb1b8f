# What the first fixes of 0.4.0 cost together

`c01738a9` is the code before them, and `20e3108d` has most of them. They ran alternately, three times each, on a 32-core virtual machine with nothing else on it, in tmpfs and without TLS.
No fix was timed by itself.

`bench/mass_fault.py --servers 900 --warm-up 5s --baseline 8s --fault 10s`, at 25,000 requests/s:

| | `c01738a9` | `20e3108d` |
|---|---|---|
| Write p99 from the cut on, ms | 449, 436, 415 | 680, 415, 516 |
| Fault-free write p99, ms | 6.4, 6.6, 6.1 | 12.3, 9.4, 6.6 |
| Resume p99, s | 0.88, 0.82, 0.84 | 1.35, 0.78, 0.86 |
| Three copies, s | 13.1, 13.0, 13.5 | 16.5, 15.3, 15.0 |
| Fault-free cores | 18.7, 19.2, 18.7 | 19.3, 19.8, 19.2 |
| Cores that the host took away, before and during the fault | 0.2, 0.1, 0.0; 0.4, 0.1, 0.1 | 0.6, 0.6, 0.1; 3.2, 1.0, 1.2 |
| Wrong reads, errors, leaks | None | None |
| Writes/s of 8 volumes on 3 servers, closed loop (`catena bench --block-skew 1`) | 118,000, 123,000, 122,000 | 135,000, 140,000, 153,000 |

**The heal is about 2 s slower in every run, and the idle zone uses 3% more CPU.** The median of the main number is 18% higher, but the host took more time from all three newer runs, and the best of them
equals the best older one. So these runs do not show whether the fixes moved it. We do not know why the closed loop is faster.

A [later comparison](../design/heal-cost.md#the-fixes-did-not-slow-the-heal) did not repeat the slower heal, which followed the stolen time.
Both versions miss the drill's `resume` and `untouched_latency`.

**Later runs did not confirm the slower heal:** it follows the time that the host takes away ([heal-cost.md](../design/heal-cost.md)).

## Against the release

The later speed changes were each timed against this code, and lowered the p99 from about 330 ms to about 220 ms. Only [one benchmark](figures-of-earlier-releases.md#a-mass-fault-on-one-machine) started from 0.3.0.
It had 315, 134 and 193 ms against 127, 159 and 176 ms, and a resume p99 of 0.48 to 0.58 s. So the code between the two had been slower at the onset than the release, and most of the gain only won that back. Comparing with the release first would have shown it.

## The fixes from `0a4040bb` to `c2254bfb`

`bench/mass_fault.py --servers 900 --warm-up 5s --baseline 8s --fault 10s` on an idle machine with 32 cores, three alternating runs each, in their order. The first run of `0a4040bb` waited 131 s for its processors.

| | `0a4040bb` | `c2254bfb` |
|---|---|---|
| Write p99 from the fault on, ms | 428, 138, 138 | 136, 147, 151 |
| Write p99 without a fault, ms | 6.8, 4.5, 4.4 | 4.6, 4.3, 4.5 |
| Resume p99, s | 0.73, 0.43, 0.43 | 0.41, 0.43, 0.44 |
| Three copies after, s | 11.6, 10.3, 10.2 | 10.3, 10.4, 10.3 |
| Config p99, ms | 307, 156, 158 | 152, 114, 177 |
| The whole run: wall time, s | 112, 88, 88 | 98, 93, 95 |
| The whole run: CPU time, s | 2,019, 1,587, 1,575 | 1,702, 1,663, 1,691 |

The median p99 through the fault is 6% higher, which three runs cannot tell from noise. Each new run took about 7% more time and CPU than the two undisturbed old ones; that is not traced.
All six miss `untouched_latency`, and none had a wrong or failed request. The load has no TLS clients and no idle flushes, so it does not measure the credential lease or the flush's query.

## The fixes from `f81a96cb` to `c90b7b38`

The same command and method, on a machine of the same kind. The host took 2 to 4 cores from the second run of `f81a96cb`, and under one from the measured part of any other.

| | `f81a96cb` | `c90b7b38` |
|---|---|---|
| Write p99 from the fault on, ms | 191, 174, 136 | 100, 195, 147 |
| Write p99 without a fault, ms | 5.1, 9.0, 4.9 | 4.7, 4.5, 4.2 |
| Resume p99, s | 0.48, 0.45, 0.41 | 0.39, 0.44, 0.42 |
| Longest request, s | 0.62, 0.58, 0.53 | 0.63, 0.67, 0.63 |
| Three copies after, s | 10.4, 11.0, 10.3 | 10.3, 10.4, 10.0 |
| Config p99, ms | 179, 171, 117 | 151, 191, 139 |
| Fault-free cores | 17.0, 16.7, 17.0 | 16.7, 16.6, 16.4 |
| CPU time of the cut and the heal, s | 101, 98, 98 | 99, 98, 92 |

These runs show no cost in the main number. Only the longest request was higher in each new run, by 0.01 to 0.1 s. All six miss `untouched_latency`, and none had a wrong or failed request or a leak.

## Beside 0.3.0

Commit `b275f4b8` ran [alternately with 0.3.0](../../docs/performance.md#beside-ceph) on three servers, on disk and with TLS. The machine's processors waited 1,184, 3 and 840 s for the host in runs of 315 to 389 s.
Fault-free rates and latencies show no cost. The faults seemed to:

| At 1,332 writes/s, ms | 0.3.0 | `b275f4b8` |
|---|---|---|
| Crash: p99 | 3.2, 4.7, 11 | 5.1, 8.5, 7.7 |
| Crash: longest write | 12, 13, 50 | 15, 33, 39 |
| Hang: p99 | 5.2, 4.7, 7.2 | 4.9, 21, 25 |
| Hang: longest write | 75, 68, 85 | 76, 98, 108 |

The hang's p99 is sensitive: 80 ms are 1% of the measured 8 s, so a slightly longer stall moves it severalfold. The newer program always ran first, directly after another system's load.

**Eight more runs of each show no regression.** 0.3.0 and `fea698bb` alternated, 0.3.0 first, each in a new cluster, without Ceph and without the closed loops before the faults. Both used the script and load generator of `fea698bb`:

```sh
bench/compare.py PROGRAM --rounds 1 --cases zone-peak crash hang     # 35 s
```

In the three runs in italics, the processors waited 36 to 58 s for the host, and in the others under 0.1 s. The medians include all runs.

| At 1,332 writes/s, ms | 0.3.0 | `fea698bb` | Medians |
|---|---|---|---|
| Fault-free p99 | 1.9, 1.8, 2.3, 2.4, 2.1, *6.5*, 2.7, 2.1 | 2.0, 2.2, 2.9, 2.8, *5.4*, *9.0*, 2.1, 2.4 | 2.2; 2.6 |
| Crash: p99 | 3.7, 4.3, 5.4, 5.6, 3.9, *13*, 5.2, 5.3 | 3.7, 4.6, 3.4, 3.1, *13*, *12*, 3.5, 3.7 | 5.3; 3.7 |
| Crash: longest write | 15, 32, 36, 25, 16, *48*, 23, 40 | 26, 25, 24, 18, *35*, *46*, 20, 15 | 28; 24 |
| Hang: p99 | 5.2, 5.2, 6.0, 18, 4.3, *40*, 26, 12 | 8.9, 10, 4.4, 5.0, *100*, *47*, 4.8, 5.8 | 9.2; 7.3 |
| Hang: longest write | 73, 76, 79, 104, 75, *114*, 107, 79 | 75, 76, 78, 68, *165*, *133*, 72, 79 | 79; 77 |

Undisturbed, 0.3.0 also reached a p99 of 18 and 26 ms through the hang, so the earlier 21 and 25 ms are within its spread. That spread would hide a small difference in either direction.

`catena drill slow-server --servers 12 --racks 4 --faults crash,hang,cut` ran between those runs. The processors waited 1, 441 and 1,826 s in about 200 s, unevenly between the two programs, so only the first pair compares them.

| ms | 0.3.0 | `b275f4b8` |
|---|---|---|
| Fault-free p99 before the crash | 1.4, 3.2, 36 | 1.8, 7.0, 52 |
| Crash: longest request | 11, 18, 64 | 13, 126, 204 |
| Hang: longest request | 71, 74, 267 | 81, 144, 405 |
| Silent cut: longest request | 990, 74, 129 | 75, 120, 575 |

Because of that noise, the crash and the hang ran three more times at `c90b7b38`, without 0.3.0, on a quieter host: 18, 14 and 10 ms, and 72, 73 and 74 ms, with a fault-free p99 of 1.8, 1.4 and 1.6 ms.
