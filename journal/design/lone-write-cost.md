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

## Counting messages and timers

A throwaway build of `722d3f77` counted each message by type, each `sendmsg` and each timer, in `bench/lone_write.py --servers 30` on a busy machine.
The servers chose cut-through on the disk, and forwarding after the sync on tmpfs.

| Per write | Floor | On disk | On tmpfs |
|---|---|---|---|
| Request, two appends, reply | 4 | 4 | 4 |
| Progress | 0, or 2 with parallel syncs | 1.86 | 0 |
| Urgent commits | 0 | 0.59 | 0.71 |
| Delayed commits that found no packet to share | 0 | 0.08 | 0.07 |
| Probes and heartbeats | 0 | 0.31 | 0.21 |
| TCP's bare acknowledgments | 2 | 3.2 | 2.5 |
| Server wake-ups | 3, or 6 with a disk | 7.0 | 4.3 |
| of which by timers | 0 | 0.59 | 1.00 |

**The floor with a disk.** Three servers must each receive the block, and each must say afterwards that it is durable. Four messages do both only if
the syncs are in series. Each sync in parallel costs one more message, whoever receives it. A server wakes for its record and for its disk, so a write
that shares nothing needs six wake-ups. So six packets, four wake-ups and a lower latency exclude each other on a disk that is slower than the network.

### Credit that follows the rate

The urgent commits were a surprise. A store of 1 GiB has a standing credit of five blocks, and one of 512 MiB, as in the full zone's tests, of two. The head asked for a prompt
commit at half of the credit, but for more credit only when a write had to wait, which the prompt commit prevented. Now credit that runs low twice within a second is
doubled, up to 64 blocks. The demand travels with the record, so it costs no message, and it is returned after an idle second as before.

| This change alone, one run each | Writes with a prompt commit | Packets | Server wake-ups | Server CPU, µs |
|---|---|---|---|---|
| 1 GiB on tmpfs | 32% to 3% | 7.65 to 7.05 | 4.28 to 3.83 | 727 to 686 |
| 512 MiB on tmpfs | | 8.23 to 7.11 | 4.53 to 3.86 | 763 to 694 |
| 1 GiB on disk | 23% to 3% | 10.19 to 9.78 | 6.69 to 6.64 | 1,079 to 1,029 |

A store above about 13 GiB has a standing credit of 64 blocks, and gains nothing. The price is credit that an active volume holds, so it does not grow while the head's
store is short of space or a member is full.

### Timers

Nearly all timer wake-ups were the tick of `PeerMonitor`, every 10 ms on a fast zone, whether or not a probe was pending. It now sleeps while nothing is.
Slack for all timers would have merged them with other wake-ups, but the monitor counts a late tick as time in which it did not run, so it was not built.

### What remains

- **Acknowledgments, 2.4 packets.** Only 0.7 come from TCP's timer. Linux acknowledges every second segment at once, and the ring sends in one direction on each of its four connections.
  Linux also leaves the delaying mode when that timer fires. Entering it again 50 ms after each read gave 6.96 packets instead of 7.19, for a system call per read, and
  would give less on the full zone's sparser links, so it was dropped. With an MTU of 1,500 every record is acknowledged at once anyway. Only datagrams would remove them.
- **Progress, 1.8 packets and 0.8 acknowledgments.** Forwarding after the sync on the disk gave 6.93 packets, 5.5 wake-ups and 908 µs, against 9.78, 6.6 and 1,029. But its p50 and p99 were
  1.7 times as high, so the policy is unchanged.
- **CPU time.** On disk, 29% of the samples are in sleeping and waking, and 11% in io_uring's workers, which the benchmark's sparse files need. On tmpfs, sending takes 26%, and
  Catena's own handling of messages, records and commits about 20%, with no function above 1%. Removing all of that would not halve it.
- **Disk requests, about 3 for each record.** A lone record is one durable write. This machine's ext4 has no journal, and so adds [the inode](disk-io.md#inode-writes) to each, and
  the allocation's blocks for a sparse file. A process cannot avoid that.
