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

**Not tried.** Holding the handshake only while a sibling waits for the volume's bandwidth or IOPS limit, and closing nothing. That could fix the three throttled cases, but not the one with unread replies.

The tester's cases for the third and fourth failures depend on windows of 200 ms and 20 s. The third has a test that sends the write before it reads the replies. The fourth has none.

## Related cases

**Two writes that the gateway finds at once.** If both arrive while the gateway is paused, each socket holds its bytes and nothing says which came first.

| Source of an order | Result |
|---|---|
| `SO_TIMESTAMPNS` on a Unix stream socket | Tried: the kernel returns no time. |
| The same on loopback TCP | Tried: two requests that were sent 300 ms apart both had the time of the second, because the kernel merges them. |
| The order of epoll's events | It is that of each socket's first unread byte, so one earlier request hides the order. |
| Measuring at each event instead of every 10 ms | Not built. It narrows a window in which no client's timeout ends, costs a query of each sibling for each request, and does not help in a pause. |

`test_writes_during_gateway_pause.py` sends both orders, which the gateway receives as the same bytes, and is an expected failure.

**A proxy that delays one connection by itself,** without backpressure from the gateway, or after both are open. The gateway then receives
exactly what a direct client sends that writes in the other order.
