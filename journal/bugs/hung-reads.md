# A head whose reads hung was never dropped

**Found by** an independent tester of the core (a model).

**How it showed.** Reads hung on one disk while its writes completed. One 512-byte write then stalled all writes of the volume
for over a minute beside two healthy members.

**Cause.** The head orders later writes behind the read of the old block, and a probe only writes and syncs. No verdict named
the server, so the leader repeated the chain with the same head.

| Option | Result |
|---|---|
| A timeout for that read | The retry reaches the same head |
| A read in every probe | Misses a disk that hangs on one sector, and adds read queues to every lag |
| A probe waits for reads that hang | Chosen |

**Fix.** A server withholds the end of a probe while none of the oldest reads at its disk has completed for 2 s. The rules for
slow servers then drop it, keep it out and drain it.

The first version timed a guest's whole read, including its wait in the store's queue. An independent tester (a model) showed
that one deep read queue on slow disks then evicted a healthy server.

**Cost.** A counter for each disk read. In an idle zone on real processes, the write was answered after 7 to 10 s.

**Test.** `HeadWhoseReadsHangLeavesTheChain` in `sim/cluster/repair_test.cc`, and `src/store/read_watchdog_test.cc`.
A waiting probe could outlive its server until `6bf5fe2`, which `src/storage/probe_handler_test.cc` shows.
