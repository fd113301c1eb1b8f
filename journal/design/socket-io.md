# Socket I/O

## Problem

A server has about 200 mostly idle connections and must stay under 20 MiB when idle. A busy one
receives hundreds of 4 KiB records per iteration. Its sockets must close at once when it is killed,
because peers act on a reset immediately and on silence only after a second.

## Options

| Option | Verdict |
|---|---|
| A receive request with its own buffer per connection | Pins a buffer for each idle connection. Not built. |
| Multishot receive with a buffer ring | Cannot receive a large message in place, needs a cancellation for backpressure, and lets one connection take every buffer. Not built. |
| Poll requests in the ring, then `recv` and `sendmsg` | Built first; replaced. |
| One epoll instance that the ring polls, then `recv` and `sendmsg` | Chosen. [Waiting in epoll directly](cost-of-a-wake-up.md#built) was tried and reverted. |

With readiness, all connections of a thread share one 256 KiB receive buffer. A small read is copied
out of it, a large one keeps it, and a large message is received directly into its final buffer. Output
is gathered into one `sendmsg` per connection and iteration. The extra system calls are not what costs:
in a profile of saturated servers `do_syscall_64` was 0.4% of the samples, and wake-ups
(`finish_task_switch` and `_raw_spin_unlock_irqrestore`) were 11%.

## What failed

A poll request holds a reference to its socket, and the kernel tears down a dead process's ring
asynchronously. A killed server's port normally closed after 6 to 17 ms, but on a heavily loaded
machine it still accepted connections after 2 s. epoll holds no reference. The change also removed
the cancellation logic from the loop.

The store's file lock has the same delay and keeps it on purpose: a restarted server must not open the
store while a write of its predecessor is still in flight.

## Allocator

Preloading mimalloc changed nothing measurable on tmpfs: 262,000 against 260,000 writes/s, and 778,000
against 795,000 reads/s. `malloc` and `free` are about 3% of a saturated server's samples. Catena
uses glibc's allocator.
