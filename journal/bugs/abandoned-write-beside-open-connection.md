# An abandoned write followed a later one of an open connection

**Found by** an independent tester of the gateway (a model), on real processes.

**How it showed.** A write waited in the socket of a throttled connection. The client abandoned it and wrote the same block on a
connection that had written before. The acknowledged data was then replaced.

**Cause.** Only the reply of such a write waited for the other connections, which suffices only if both have the same data.

**Fix.** The bytes of each backlogged connection get the number of the measurement that first saw them, and a write starts after
the lower numbers of its siblings. The numbers are a total order, so two connections cannot wait for each other, which [an earlier
fix](resent-write.md) had feared.

**The first write.** At first it still waited for 16 MiB more of each backlogged sibling, in case a proxy held them, and was exempt from the
order. An independent tester of the fixes (a model) had it overtaken without any proxy. The gateway sees the same bytes in both cases, so
it now starts in the order of arrival, and only its reply waits for the 16 MiB (`test_first_write_is_overtaken.py`).

A write also waited for a sibling's large one whose payload had not been sent yet, which `test_gateway_memory.py` showed. It no longer does.

**Options.** Repeating the later write would apply it twice. Closing the overtaken connection would fail jobs that write the same
offsets on purpose.

**Cost.** While one connection of a client is backlogged with writes, the others' writes, and the requests behind them, wait for
it. Writes that reach two paused connections within 10 ms have no order. Behind a proxy, a write that is abandoned and not resent can now follow a new connection's first ([open](abandoned-write-in-a-proxy.md)).

**Tests.** `test_abandoned_write_follows_write_of_open_connection.py`.
