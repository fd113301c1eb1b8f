# The cost of a lone write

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

## First options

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
- **Delayed commits** were rejected at first, because a delay of 20 ms would let only a quarter of the
  commits share a packet. The mistake was to assume that the delay must be short.
- **A network thread** raises the cost by two thirds ([trade-offs](data-path-trade-offs.md#threads)).

At 700 µs, the zone's average server uses 0.3 cores. On separate machines the packets mattered more: they
set the zone's peak and its tail latency ([separate machines](../reports/separate-machines.md)).

## Counting packets

The ring gateway, head, middle, tail, gateway needs four messages. The other four and nearly all of TCP's
acknowledgments are overhead. `bench/lone_write.py` counts them from outside, and scales the zone down so
that each volume, link and gateway connection keeps its request rate.

Loopback hid the largest fault. So the steps below ran 40 servers at 4,440 writes/s on tmpfs, with TLS,
behind a throwaway tunnel that delays each packet by 1 to 2 ms. Each row is one run of 7 s on a busy machine.
In repeated runs the data packets between servers ranged from 2.5 to 2.8, and times varied more.

| Packets per write | Between servers: data | and acknowledgments | To gateways | From gateways | Server CPU, µs |
|---|---|---|---|---|---|
| Before, with `storage.forward_after_sync` | 3.98 | 3.71 | 1.66 | 1.72 | 658 |
| Delayed commits | 2.91 | 2.59 | 1.66 | 1.72 | 619 |
| and one connection per pair | 2.49 | 1.42 | 1.71 | 1.73 | 557 |
| and delayed acknowledgments | 2.52 | 1.16 | 1.55 | 1.59 | 529 |

The servers send 5.2 packets instead of 9.4. Three are the ring's, 1.7 acknowledge, and 0.5 are commits.

### Delayed commits

Only the tail must know at once that a write is committed, since it answers the gateway and serves the
reads. The other members keep the record in memory a little longer. A commit therefore waits in a queue per
peer for the next message to that peer, and a later commit of its volume replaces it.

The delay is 300 ms for the whole chain. Below TCP's 40 ms, a commit would replace the record's
acknowledgment, but it needs one of its own, and the middle member's would always come too late. Longer
delays gain little, and each millisecond postpones a member's report of a broken link. Gateways still report
a stall after 150 ms.

A member that needs a commit sends its index down the chain. The head does so in advance for trims, session
records and writes that another member than the tail answers, at 32 uncommitted blocks, and when half of the
credit is used. Anything else that waits, such as a read on the head or a duplicate, pays one round trip.
The stores above have 1 GiB, and so a standing credit of five blocks. With 16 GiB there were 2.3 to 2.5 data
packets between servers.

### One connection per pair

Creating volumes makes both servers of a pair dial at once. Each then sent on the connection that it had
authenticated first, which is its own, so no acknowledgment ever shared a packet with data. That was 8% of
the links on loopback and 80% behind the tunnel. Both now move to the connection that the lower node dialed,
once the old one has nothing in transit. The other stays open, because closing it would look like a failure.

### Delayed acknowledgments

Linux acknowledges a small segment when it is read, unless it takes the connection for interactive, and it
forgets that whenever a delayed acknowledgment times out. Clearing `TCP_QUICKACK` before each read saves
0.55 packets per write. Clearing it after each send as well saved nothing more. Plain loopback
connections skip it.

### Forwarding after the sync

It saves both progress messages and costs two syncs of latency, so neither choice suits every cluster. Four
times a second a server compares a round trip to a successor with its last sync, and it forwards after the
sync while the round trip wins most votes. In the zone a sync took 0.5 to 1.8 ms and a round trip 1.3 to
15 ms. A congested network thus gets fewer packets. TCP's own estimate cannot be used, because it includes
the delay of acknowledgments. A saturated tmpfs cluster also has round trips above its syncs, and lost 7% of its
throughput, so a batch of more than four records is always forwarded at once.

### Not built

| Option | Why not |
|---|---|
| Every member answers the gateway | Two more packets to the gateway, and the tail no longer knows what is committed |
| The head sends to both others and answers | Six messages instead of four |
| The head sends its durable index straight to the tail | The same number of messages, on a third link |
| UDP | It would remove the last 2.3 acknowledgments, but needs its own retransmission, congestion control and encryption |
| Leases on the data connection | With 10% reads, leases cost about 0.5 packets per write. They would queue behind bulk data |
| Fewer heartbeats and pings | Heartbeats are 0.02 packets per write at the zone's rate, and only stalled chains ping |

The remaining CPU profile is as flat as before: 12% in waking up, and no function of Catena above 1%.
