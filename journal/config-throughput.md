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
