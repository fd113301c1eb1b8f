# Slow and dead servers in 0.1.0 and 0.2.0

[`catena drill slow-server`](../../docs/drills.md#slow-and-dead-servers) measures what guests feel when one server or host fails.
[config-service.md](../../docs/config-service.md) describes how such a server is found.

Version 0.1.0 is commit `f22f599`, built with the drill, and 0.2.0 was measured at commit `673fc6b`. The two ran on the same machines,
one after the other. No run had a wrong read, a lost write or an error. A ratio is the p99 of all reads and writes from 2 s
after the onset, against the fault-free p99, and a time is the longest request. Misses of 0.2.0 are bold.

## One machine

`catena drill slow-server --servers 12 --racks 4`: 800 volumes, 6,667 requests/s, stores in **tmpfs**. Each cell is the
range of three runs, on three virtual machines with 8 cores. The fault-free p99 was 0.8 to 2.7 ms. The last four rows of
0.1.0 are from runs with that fault alone, because its backlog outlasts a fault; one of those had a fault-free p99 of 9 to 20 ms.

| Fault | Target | 0.1.0 | 0.2.0 |
|---|---|---|---|
| Crash | 50 ms | 281 to 407 ms | 17 to 30 ms |
| Hang | 100 ms | 1.6 to 1.7 s | 70 to 76 ms |
| Silent cut | 100 ms | 1.6 to 1.7 s | 76 to 81 ms |
| Pauses of 20 in every 50 ms | 1.5x, 0.5 s | 10 to 16x | 1.1 to **1.9x**, 26 ms |
| Pauses of 300 in every 700 ms | 1.5x, 0.5 s | 171 to 295x | 0.8 to **2.3x**, 102 ms |
| 50 ms of delay | 1.5x, 0.5 s | 66 to 1,781x | 0.8 to 1.1x, 144 ms |
| 5% packet loss | 1.5x, 0.5 s | 153 to 223x | 0.6 to 1.0x, 372 ms |
| Link capped below its load | 1.5x, 0.5 s | 3.6 to 46 s | 0.8 to 1.1x, 266 ms |
| Packets over 1,400 bytes are lost | 1.5x, 0.5 s | 18 to 20 s | 1.0 to 1.5x, 82 ms |
| Inbound packets are lost | 1.5x, 0.5 s | 1.8 to 2.3 s | 0.8 to **1.9x**, 70 ms to **1.1 s** |
| Crash, and the leader cannot reach two survivors | 3 s | 18 to 21 s | **16 to 35 s** |
| Crash, and the leader loses large packets | 3 s | 10 to 13 s | **13 to 18 s** |

No healthy server left a chain in the first ten faults. Their returns **missed 1.5x in 23 of 30 cases**: the worst second
was 1.6 to 3.9x, and once 158x.

Version 0.2.1 [replaces a leader with faulty links](../../docs/config-service.md#state), but the last two rows have not been measured again. With it,
`catena_capacity_sim --servers 30 leader-partial-cut` has a longest request of 3.3 s.

## Separate machines

One run each, on 10 storage hosts with 4 cores and 2 servers, 3 config hosts and 4 clients: 1,332 volumes, 11,112
requests/s, TLS, stores on disks. Each fault hits a whole host for 10 s. The network is a user-space tunnel, and speeds
vary between runs: the fault-free p99 was 16 to 22 ms with 0.1.0, and 11 to 12 ms with 0.2.0.

| Fault | Target | 0.1.0 | 0.2.0 |
|---|---|---|---|
| Crash | 8x the p99 | 456 ms | 82 ms, 6.8x |
| Hang | 8x the p99 | 1.1 s | **1.1 s** |
| Silent cut | 8x the p99 | 1.1 s | **129 ms, 10.6x** |
| Pauses of 20 in every 50 ms | 1.5x, 0.5 s | 1.5x | 1.0x, 77 ms |
| Pauses of 300 in every 700 ms | 1.5x, 0.5 s | 14x | 1.1x, 151 ms |
| 50 ms of delay | 1.5x, 0.5 s | 3.5x | 1.1x, 112 ms |
| 5% packet loss | 1.5x, 0.5 s | 7.8x | 1.0x, 289 ms |
| Disk limited to 2,000 operations/s | 1.5x, 0.5 s | 3.4x | 1.0x, 115 ms |
| Twelve busy processes on one host | 1.5x, 0.5 s | 1.4x | 1.1x, 86 ms |
| Inbound packets are lost | 1.5x, 0.5 s | 1.5 s | 1.2x, 171 ms |
| Link capped at 66 Mbit/s | 1.5x, 0.5 s | 26 s | 1.2x, 154 ms |
| Packets over 1,400 bytes are lost | 1.5x, 0.5 s | 11 s | 0.9x, 243 ms; **a healthy server left too** |
| Write p99 of the whole run | | 4.2 s | 15 ms |

**Three of the twelve returns missed 1.5x**, with 1.9, 2.9 and 6.7x. Dropping a slow host has a price: its volumes have two
copies until it has caught up, which took up to 10 s after each fault, and 30 s after the last.
