# A server's memory grew for as long as a stall lasted

**Found by** an independent tester of recovery (a model).

**How it showed.** A partition left a gateway and one server alone, with 45 MiB of requests in flight on 90 volumes. The server went from
6 MiB to 1.5 GiB in four minutes.

**Cause.** A gateway resends one request of each stalled volume every second. The head looked for duplicates only at the front of its queue,
so each copy waited with its payload behind the write that lacked credit. A member fetched each copy of a read, and kept the data until
its leases arrived. The only limit was 1,024 requests, or 256 MiB, for each volume. Three smaller queues had the same fault: the replies
that wait for a commit, the requests that wait for an activation, and the writes that a member relays to a hung head.

**Fix.**

- A copy of a request that still waits is dropped on arrival. For a write it replaces the route of the reply, because the gateway
  resends through another member when the first route is broken.
- Every waiting request holds a reservation of the server's `RequestMemory`, 256 MiB. One that does not fit gets `kRetryLater`.
- While over half of it is used, a replica that has made no progress for 200 ms refuses its waiting requests. The gateways still have them.

## Options for the bound

These were compared by counterexample.

| Option | Verdict |
|---|---|
| Only drop duplicates | 8,192 replicas with a full window of 4 MiB in each direction are still 64 GiB |
| One bound, first come, first served | 1,024 stalled large requests block every healthy volume of the server for the whole fault |
| Half of it only for each volume's first request | The same, with as many stalled volumes |
| A stalled volume is flagged, and may use only the lower half until it makes progress | A read needs memory to make progress, so a healed volume stays flagged while others are stalled |
| Keep a refused write's header in the queue, without its payload | It keeps the order of arrival, which nothing needs, and adds a second kind of entry |
| Stalled replicas give their requests back while memory is scarce | Chosen. It needs no state, and changes nothing below 128 MiB |

## Result

Anonymous memory of the server in MiB, on tmpfs, one run each: before the partition, 10 s and 50 s into it.

| | 0.2.1 | Now |
|---|---|---|
| 256 KiB writes | 5, 96, 297 | 5, 20, 29 |
| 256 KiB reads | 5, 171, 789 | 5, 49, 49 |

**Cost.** The head compares each write with those in its queue, which is empty unless a write waits. Over 256 MiB of large reads that
wait for one slow disk are now refused and resent, where they used to queue.

**Not in the bound.** The payloads of uncommitted records, which credit limits and which cannot be dropped, and the transport's queues,
which have their own limit.

**Why the simulator missed it.** It measured no memory. `RequestMonitor` now counts the live copies of each delivered write through their
reference counts, and the replies to each read. Half of the seeds run with a bound of 704 KiB. They first had 320 KiB, and one seed in 9,000 with
full disks failed: a 256 KiB write never fitted beside what two stalled volumes were allowed to keep. That minimum is now asserted.

**Tests.** `sim/cluster/request_memory_test.cc`, `test_stalled_server_memory.py`, and the mutations `resent_write_queued_again` and
`resent_read_fetched_again`.
