# A write that a proxy holds follows the first write of the next connection (open)

**Found by** code review of [the fix before it](abandoned-write-beside-open-connection.md), which had caused it.

**How it showed.** A throttled connection had filled its socket, and a proxy held a write of block 0. The client opened another connection
and wrote that block. The older write then replaced the acknowledged one.

**Cause.** What a backlogged connection delivers after the new one's first write may be older, if a proxy held it, or newer. The gateway
sees the same bytes. One version took them for older and the next for newer, and each lost a write in the other case.

**Tests.** `test_abandoned_write_in_proxy.py` has four expected failures, and passing cases for what the attempt below broke. `test_first_write_is_overtaken.py` has the opposite order.

## The attempt that was reverted

Commit `67163497` held the new connection's *handshake* until its siblings had no backlog, or had transferred 16 MiB more than their sockets held, so that
the client could not have written yet. A client with one thread reads no replies while it connects, so the wait ended after 1 s of unread replies. If that
backlog then wrote a range that the new connection had written, the gateway closed the older connection.

An independent tester of the fixes (a model) showed four failures on real processes. The last three need no proxy and no fault, and 0.3.0 has none of those.

| Failure | Cause |
|---|---|
| Behind 32 reads of 1 MiB, the abandoned write still landed last. | The end of the backlog added bytes of the socket, 28 for a read, to a counter that includes the payloads of reads. |
| Beside a throttled connection, no handshake ended while the client opened a connection every 2 s. | Each new connection moved the one end of the backlog for which all waited. |
| A client that wrote a block on the new connection, read all replies of the old one and then wrote the block there, had the old one closed. | The overtaken ranges applied for 200 ms after the socket was empty, which a proxy needs to refill it. |
| With 12 reads in flight on each of 6 connections, a handshake took 20 s, 4 connections were closed and 48 of 72 reads failed. | A sibling waited for the memory that another's unread replies held. Its own output was not blocked, so the handshake waited for it until the stall detector acted. |

The first two are mistakes of accounting, and the last needs one more exemption from the wait. The third follows from the design. The handshake cannot wait for a connection whose
replies are unread, or a client with one thread deadlocks. Once it has ended, a write that the old connection delivers is either a proxy's older one or a direct client's newer one,
in the same bytes. Applying it loses data in the first case, and closing the connection fails a correct client in the second. The bug needs a proxy and a client that
abandons a write without resending it, while the regressions affected ordinary clients, so the change was reverted.

The tester's cases for the third and fourth failures depend on windows of 200 ms and 20 s. The third has a test that sends the write before it reads the replies. The fourth has none.

## The second attempt, which was not committed

Holding the handshake until a throttled sibling's backlog has run takes as long as that backlog, which in the tests is 4 minutes for each request. But the limits
apply to running a request, not to reading it. A prototype therefore read ahead: a handshake waited while a sibling's socket had held 4 KiB within the last second, and the gateway
moved up to 16 MiB from that socket into memory, for at most 5 s. Those bytes then preceded the new connection in the existing order of arrivals, and nothing new closed a connection.

All four expected failures passed, as did the other tests of that file and `test_first_write_is_overtaken.py`. The cost fell on direct clients, because a client with a deep queue
also refills its socket. One program opened six connections to a volume with a limit of 2 MiB/s, and kept writes of 1 MiB in flight on each (one run, on a loaded machine):

| Writes on each connection | Handshakes before | With the prototype | Growth of the gateway's memory before | With the prototype |
|---|---|---|---|---|
| 12 | At most 0.01 s | 1.2 to 3.4 s | 6 MiB | 89 MiB |
| 32 | At most 0.01 s | 0.4 to 1.0 s | 5 MiB | 149 MiB |

That memory is outside the budget, and a volume may have 128 connections, so one tenant could exhaust the gateway. Inside the budget, the read-ahead would hold the memory that the same requests
need in order to run.

## The third attempt, with a bounded pool, which was not committed

The same read-ahead took at most 16 MiB from a connection and 32 MiB from all of a volume. The four expected failures and the other tests of both files passed again.
Three small changes of the first case each still lost the acknowledged write (one run each, on a loaded machine):

| The proxy | Handshake | Last write |
|---|---|---|
| Holds 14 MiB, as in the tests | 1.7 s | The new one |
| The same, beside three other backlogged connections that fill the pool | 0.2 s | The abandoned one |
| Holds 34 MiB | 1.1 s | The abandoned one |
| Holds 14 MiB, and pauses for 2 s before the last 2 MiB | 1.7 s | The abandoned one |

Four of six handshakes of a direct client with deep queues took 0.4 to 1.6 s. A file in place of the pool would move the first two bounds, but not the third: a socket that has been
empty for any finite time does not show that the proxy is. The gateway would then have to wait for the old connection's end, which a direct client that keeps both open never sends.
So the attempt delays ordinary clients and keeps no promise. A fix needs the proxy or the client to mark the order, and NBD has no means for that.

## Related cases

**Two writes that the gateway finds at once.** If both arrive while the gateway is paused, each socket holds its bytes and nothing says which came first.

| Source of an order | Result |
|---|---|
| `SO_TIMESTAMPNS` on a Unix stream socket | Tried: the kernel returns no time. |
| The same on loopback TCP | Tried: two requests that were sent 300 ms apart both had the time of the second, because the kernel merges them. |
| The order of epoll's events | It is that of each socket's first unread byte, so one earlier request hides the order. |
| Measuring at each event instead of every 10 ms | Not built. It narrows a window in which no client's timeout ends, costs a query of each sibling for each request, and does not help in a pause. |

`test_writes_during_gateway_pause.py` sends both orders, which the gateway receives as the same bytes, and is an expected failure. No order that the gateway chooses
can be right for both. It could only fail both writes, but they are also what two jobs send that write the same offset on purpose, and NBD allows either order for those.
A fix needs a sequence number from the client, or a request that cancels a write, and NBD has neither.

**A proxy that delays one connection by itself,** without backpressure from the gateway, or after both are open. The gateway then receives
exactly what a direct client sends that writes in the other order.
