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

In the full zone the same build decides about 11,000 changes a second, and commits about 5,000
(`separate-machines.md`).
