# A write that a proxy held followed the first write of the next connection

**Found by** code review of [the fix before it](abandoned-write-beside-open-connection.md), which had caused it.

**How it showed.** A throttled connection had filled its socket, and a proxy held a write of block 0. The client opened another connection
and wrote that block. The older write then replaced the acknowledged one.

**Cause.** What a backlogged connection delivers after the new one's first write may be older, if a proxy held it, or newer. The gateway
sees the same bytes. One version took them for older and the next for newer, and each lost a write in the other case.

**Fix.** The question no longer arises: the new connection's *handshake* waits for the backlog, so its client cannot have written yet.
The wait now also covers a backlog that begins with reads, and the 16 MiB count from the end of what the socket holds.

A connection whose replies are not read is awaited for only 1 s, because a client with one thread reads none while it connects. If the new connection
writes a range that such a backlog then writes too, the order is unknown, and the gateway closes the older connection.

**Options.** Closing the older connection in every case would fail jobs that write the same offsets on purpose.

**Cost.** Beside a backlogged connection, the reads of a new one wait too; before, only its first write's reply did. A write
has one more test of an empty set, and one less search of the connections.

**Tests.** `test_abandoned_write_in_proxy.py`. All three cases failed before, and `test_first_write_is_overtaken.py` has the opposite order.

## What remains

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
