# Chain changes per second

## Problem

After 400 of 900 servers restart, about 50,000 volumes need a chain change within 5 s. The leader has
one thread.

All figures: 400 storage processes on tmpfs, 60,000 idle volumes, 177 servers killed and restarted,
about 50,000 changes, timed until `catena status` shows every volume healthy. The 32-core machine was
shared, with a load average of 20 to 90, and identical runs differed by 20%.

| Version | Time | Leader CPU |
|---|---|---|
| First | 10.7 s | 10.0 s |
| Evaluate a change when a phase is complete, not on each report; larger shares per loop iteration | 9.8 s | 9.0 s |
| 4,096 changes in flight instead of 512 | 7.4 s | 7.0 s |
| The same, measured again alternately with the next row | 8.7 s, 7.0 s | 7.9 s, 6.8 s |
| The changes listed below, together | 5.2 s, 5.0 s | 4.7 s, 4.8 s |

## What the profile showed

**First, sending.** 30% of the leader's time was in `sendmsg`. A change has nine commands. With 512
changes over 400 servers nearly every command was its own TCP message, so batching per server did
nothing. More changes in flight brought it to 16%.

**Then cache misses and allocation.** No function stood out: the first access to a volume, to its
committed twin and to each server missed the cache, and Protobuf allocated for every command. The
last row combines these, which were too small to separate from the noise:

- Commands are serialized straight into a string per server, since concatenated Protobuf messages
  parse as one. An activation is built once instead of three times.
- Reports and committed records are parsed into reused messages.
- The volume remembers its committed revision instead of looking up the committed record.
- The confirmations of an activation cause one evaluation, and its resend timer is cancelled.
- Servers are found through a hash index instead of a tree.

## Tried and not kept

Measured on the 4,096-in-flight version, which took 8.1 s in that series, one run each:

| Option | Time | Why not |
|---|---|---|
| `glibc.malloc.hugetlb=1` | 7.5 s | Within the noise |
| mimalloc | 6.3 s | Every role shares the binary, and allocating less was possible |
| mimalloc with huge pages | 6.1 s | The same |

## On separate machines

The figures above hid two costs. With 900 servers on 32 machines, 60,000 busy volumes and 288 servers cut
off, about 43,000 changes are urgent at once. One run each, counted when a change is decided:

| Version | Changes/s |
|---|---|
| Before | 4,000 to 5,000 |
| No repeated stall reports while 1,024 volumes are queued | 6,500 |
| That, and glibc's allocator on huge pages | 10,000 |
| That, with mimalloc on huge pages | 15,000 |

The last two rows ran on a restarted leader, whose heap is less fragmented, so they overstate the gain by
an unknown amount.

**Stall reports** took 57% of the leader's time. Every stalled volume was reported ten times a second by
its gateway and members, so the longer the queue, the slower it drained. Making a report cheaper had gained
little, because its cost is the cache miss on the volume. The leader now tells reporters that it has a
backlog, and a queued report does not expire.

**The allocator** had been dismissed on the development machine, where a repeat again showed only 8 to 13%.
The leader's 250 MB are accessed at random, and TLB misses are the likely reason that it matters more on
the smaller virtual machines. Only `catena config` uses mimalloc: it executes itself again with the library
preloaded. Linking it would have changed the storage servers, which rely on `malloc_trim` to meet their
idle memory. A second executable would have ended the single binary.

In the full zone the same build decided about 11,000 changes a second, and committed about 5,000
(`reports/separate-machines.md`).

## From 9,600 to 20,000 a second

The target of 3 s leaves under 2 s for 38,000 changes. The earlier conclusion was that this needs several
leaders or threads, each with a share of the volumes. It did not.

The same 32 machines, 288 of 900 servers cut off, one run each:

| Version | Decided per second | All committed, after the verdict |
|---|---|---|
| Before | 9,600 | 5.4 s |
| Sockets and TLS on a second thread | 15,600 | 6.0 s |
| That, prefetching, and packed commits (`etcd-packed-log.md`) | 19,000 | 1.8 s |

**The second thread** took the quarter of the leader's time that was in the kernel and OpenSSL, and gained
more than that, probably because those also evicted the leader's state from the cache. The leader's thread
needs 14% of a core for heartbeats instead of 23%; the process needs 42% instead of 27%. Two things had to
be rebuilt across the threads. Input is bounded by blocking the I/O thread, so TCP still slows a flood down.
And the failure timeout grows with the time that a callback takes through that thread: it is saturated for
1.5 s by the TLS handshakes after a cut, while the leader's own timers are punctual.

**Prefetching.** The rest of the profile was flat because it was nearly all memory stalls. Finding a volume
in a hash map took 840 ns. A volume's state is about 15 small objects on as many pages, a change visits it
a dozen times, and a TLB miss in a virtual machine walks two page tables.

| Option | Outcome |
|---|---|
| Several leaders or threads | Not needed. Placement, budgets and failure detection all span volumes |
| Change volumes in the order of their ids, so that neighbors share pages | Rejected: the busiest and oldest stalls must go first |
| A Protobuf arena per volume | Rejected: an arena never frees, and records change for years |
| A table indexed by volume id | Rejected: ids are never reused, so it grows without bound |
| Load each level of the tree for 32 volumes before using any | Kept |

`config_storm` was written for this. It runs the real leader against models of the servers, and stalls all
39,000 volumes at once. Its figures are seconds from the verdict to the 99th percentile of the resumptions.
Versions alternated, three runs each, on a host whose other tenants changed the time by up to 2x.

| Change | Before | After |
|---|---|---|
| Prefetch for evaluations and reports | 2.28, 3.10, 2.32 | 1.99, 1.21, 1.15 |
| The same, with all cores busy | 1.78, 2.88, 2.05 | 1.84, 2.11, 2.01 |
| Prefetch committed records; serialize commands and updates without a copy; postpone planning and confirmations during a backlog (together) | 1.83, 2.02, 2.17 | 1.54, 1.66, 1.57 |
| Remove the shortcut for reports of queued stalls (kept) | 1.77, 1.35, 1.24 | 1.42, 0.86, 1.40 |
| Also remove the rate limit on repeated evaluations (not kept) | 1.42, 0.86, 1.40 | 1.39, 1.60, 1.58 |

A first single run showed a gain of 2.2x for prefetching. That was the host. What remains is flat again:
prefetching itself 19%, allocation 7%, the neighbor counts 4%, the timer set 4%.
