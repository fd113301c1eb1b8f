# The CPU cost of a lone write

## Problem

An average server of the zone takes 1,333 replica writes per second from many neighbors, so nothing is
batched, and TLS is on. Such a write costs about 700 µs of server CPU for its three copies, against 17 µs
at saturation.

The load: 12 servers on one disk, 800 volumes, 5,300 writes/s in an open loop, TLS between nodes, no
polling, on a 32-core virtual machine.

## Profile of the servers

| Part | Share of samples |
|---|---|
| Sleeping and waking (`finish_task_switch`, `_raw_spin_unlock_irqrestore`) | 24% |
| The rest of the kernel, mostly TCP and disk submission | 35% |
| Catena's own code, with no function above 0.7% | 17% |
| OpenSSL | 13% |
| libc, mostly allocation and copies | 8% |

A write wakes a server thread five times, and the same code runs 40 times slower than at saturation. The
likely cause is that each wake-up starts with cold caches; the machine has no performance counters to
confirm that. So only fewer messages can gain much. A write has eight: the request, two appends, two
progress messages, the reply and two commits.

## Options

Three alternating rounds on an otherwise idle machine. Segments include TCP's acknowledgments. An
identical second cluster differed by up to 13% in CPU time, so only the last two rows are clear.

| | Server CPU, µs | Gateway CPU, µs | Wake-ups | TCP segments | p50, ms |
|---|---|---|---|---|---|
| Default | 643 to 729 | 139 to 166 | 5.0 to 5.4 | 11.0 | 1.9 to 2.2 |
| Huge pages for the heap | 707 to 714 | 160 to 165 | 4.9 to 5.1 | 10.5 | 1.8 to 2.2 |
| `storage.forward_after_sync` | 628 to 655 | 158 to 173 | 4.0 to 4.4 | 8.3 | 3.0 to 4.0 |
| Without TLS | 486 to 603 | 98 to 131 | 5.2 to 5.9 | 11.0 | 1.3 to 1.9 |

- **Store-and-forward** sends the durable index with the record, which removes both progress messages: a
  quarter of the segments and a tenth of the CPU time. It puts three disk writes in series, so it is off by
  default. On separate machines, with a network much slower than the disks, it cut the packets per host
  from 24,000 to 16,000 per second at unchanged latency.
- **One sync per replica and loop iteration,** instead of one per record, changed nothing for lone writes
  (483 to 520 against 490 µs, on a busy machine).
- **Delayed commits** were not built. A link carries 14 messages per second, so a delay of 20 ms would let
  only a quarter of the commits share a packet, and its timer is another wake-up.
- **A network thread** raises the cost by two thirds ([trade-offs](data-path-trade-offs.md#threads)).

At 700 µs, the zone's average server uses 0.3 cores. The cost matters only where many servers share a
machine.
