# The original of a resent write overwrote a later write

**Found by** code review, and shown by an independent tester of attachments (a model), on real processes.

**How it showed.** A client resent a timed-out write on a connection that was already open, and then wrote new data
there. The original landed last.

**Cause.** Only the first write of a connection waited for the others.

**Fix.** Making each write wait would deadlock two backlogged connections, since nothing orders their sockets. The
reply waits instead, until what the siblings held has started. A write also waits for an overlapping one of another
connection. A sibling whose client reads no replies is given up after 10 s,
and closed if it then turns out to hold an overlapping write.

**Cost.** While one connection of a client is backlogged, the writes of its others have that latency too.
On a busy machine with tmpfs, a 4 KiB writer beside a reader of 64 x 1 MiB took 197 ms per write. Four jobs that
write the same offsets in step fell from 424 to 41 MiB/s. Four random writers were unchanged.
Beyond 2,048 held replies they are sent at once.

Sending overlapping writes together and holding only the second reply would be faster, and is enough for a resent copy, which has
the same data. It would let an abandoned write land after a later one with other data, so it was not built.

**The check of the fix.** An independent tester (a model) lost a connection after a pause of 1.5 s, with an earlier
timeout of 1 s that ignored the ranges.

**The wait for reads.** The 197 ms were a defect, since the reader's backlog held no write. A waiting reply now makes
the gateway read up to 64 KiB ahead on a paused sibling, and passes if it finds only reads there.

**Test.** `tests/system/ownership/test_resent_write_on_open_connection.py`, and
`RequestWindowTest.WriteWaitsForAnOverlappingOneOfAnotherConnection`.
