# A gateway probed all idle connections at once

**Symptom.** After ownership was added, the fault-free write p99 with 900 servers on one machine was 29 to 31 ms in every
second, against 6 to 9 ms before. The median had not changed.

**Cause.** A head cannot connect to a gateway, so a gateway keeps a connection to every member of a volume that it may own. It called
`Transport::connect` for each of them once a second, and that call sends a probe on a connection that has received nothing. In a large zone
most connections are that idle, and each send wakes a server. Every gateway thread therefore stopped for about 30 ms each second.

**Fix.** `ConnectionKeeper` checks a tenth of the established connections each second, and still retries a closed one every second. A
connection that only the server has lost is now replaced within about 13 s instead of 4. An owner expires after 30 s.

`bench/mass_fault.py --scenario steady --rate 15000 --usage 0.1 --warm-up 6s --baseline 8s --fault 1s`: 900 servers, 60,000 volumes, tmpfs, no TLS, 32
idle cores, three alternating runs of one commit with only `kRoundsPerCheck` changed.

| | All connections each second | A tenth |
|---|---|---|
| Write p99 | 31.2, 30.2, 29.1 ms | 4.3, 3.9, 4.1 ms |
| Write p50 | 1.13, 1.04, 0.90 ms | 0.96, 0.93, 0.95 ms |
| Busy cores | 17.2, 16.3, 16.3 | 15.6, 15.3, 15.3 |
| TCP segments a second | About 215,000 | About 177,000 |

**What did not find it.** A comparison with 0.2.1 at 25,000 requests/s, on a machine whose host withheld 15 to 28% of its CPU time, gave 36 to 281 ms against
45 to 110 ms. Its profiles were alike, because the probes are only 6% of the CPU time. The hint was in the timeline: the new p99 never fell below a floor.
