# Stalled and rate-limited volumes held the memory of the others

**Found by** independent testers of availability and of the clients (models).

**How it showed.** Two volumes with one 32 MiB read each made a 4 MiB read of a third wait: without end if their chain
was down, and for 30 s if they had a limit of 1 MiB/s. Two such tenants delayed every other tenant.

**Cause.** A request took memory from the queued pool, and then waited for its chain or its limit.

**Fix.** It does that waiting first. Unless the chain has answered within 20 ms and the limits are not binding, the
attachment sends a one-sector allocation query that is charged the request's bytes. The request then takes its memory
and bypasses the limits. Not counting the memory of stalled volumes was rejected, because it removes the gateway's bound.

**Cost.** One more round trip for such a request. A large request of a limited volume reaches the servers as one burst.

**Requests that were already admitted.** A write whose payload the gateway holds when its chain stalls can be neither
dropped nor finished, and 48 MiB of those still blocked the large requests of their tenant. Closing those connections
would fail clients that do not reconnect, and a larger pool only moves the limit. So once the pool has been exhausted
and unchanged for 1 s beside a stalled volume, a waiting read or write runs in parts of 32 KiB to 1 MiB, which fit the
other pools. The parts run one at a time, so such a request is slower. If a later part of a read fails and its reply
cannot have several chunks, the connection is closed.

**Tests.** `test_stalled_volumes_block_healthy_volume.py`.

## Two connections that waited for each other

An independent tester (a model) ran fio with two jobs beside stalled volumes, and it hung. Each connection held a small write's
reply for the other's large write, and no request was split while a reply was held. Only a read needs that rule, because its
parts must not be interleaved with other replies. The first version of `test_two_connections_write_beside_stalled_writes` passed
without the fix; it now pauses the gateway until both connections have a backlog.

## Any stall split every waiting request

Four cases of `test_gateway_memory.py` failed on a busy machine, because no connection waited for memory. A wait of 150 ms on any
volume had split all waiting requests, although stopped clients held the pool. A request is now split only if a volume that holds
the exhausted pool has had no answer for a second. `test_stall_of_a_volume_without_queued_memory_splits_no_request` shows it without load.

## Reads between writes

Another tester (a model) showed that the two connections still waited for each other if each had a large read between writes: each
held a reply for the write behind the other's read, and so did not split its own.

A read is now split whatever replies are held. Those wait only while the output ends inside the read's reply, which never happens
with structured replies. If the connection closes at that point they are dropped, since the client would take them for data.
`test_two_connections_read_between_writes_beside_stalled_writes` compares the data in both reply formats.

## Slow holders

The same tester showed that holders that are slow but not silent delayed a large read by 9 s at 50 Mbit/s. The condition is now
the age of the holder's oldest request, 2 s, which also covers a request that waits for something other than its chain. Only the
innermost exhausted pool counts, so that another tenant's slow request splits nothing that stopped clients keep waiting.

**Cost.** Beside a stalled volume the first split comes after 2 s instead of 1 s. While holders release memory at least once a
second, a large request still takes its turn in the order of arrival.

**Test.** `test_slow_volumes_do_not_delay_a_large_read`.

## Block status

Code review found that a block status request, which reserves up to 512 KiB, was never split. Beside some 20 stalled volumes of one
tenant the share pool has less than that, so `nbdcopy` of a healthy volume would hang. Under the same condition as a split, the
reply is now limited to one extent, which the protocol allows. `test_block_status_is_answered_beside_many_stalled_volumes` shows it.
