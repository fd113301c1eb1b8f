# One late crash leaves a power loss's chain changes to the leader (open)

**Found by** the [full zone](../reports/full-zone-with-snapshots.md), in which 402 servers lost power within 1.2 s.

**How it showed.** The median stall of the volumes with a reachable copy was 4.4 s, and its p99 6.5 s. In the cut they were 1.5 and 2.2 s.

**Cause.** The leader opens an exclusion once no server has crashed for 50 ms, and closes it when a participant crashes. Here 395 connections closed, and the leader opened the exclusion 230 ms after the last of them.
30 ms later the first server of a starved machine followed. The leader then changed about 46,000 chains itself, at 7,000 a second with a saturated thread. A second exclusion cannot open while the first exists, which it did for 5.3 s.

Two more things showed in the same log, and were not traced:

- One crashed server was declared unreachable only by its timeout, 5 s after the others, although it had refused a connection after 1 s.
- 15 s later the leader opened two further exclusions, although no further server had crashed.

**Not fixed,** and no fix was tried. A longer quiet interval delays every mass crash, and a large zone has stragglers beyond any interval. Keeping the exclusion open for the chains that the late crash does not touch
changes when its successors are closed, which `spec/exclusion.pml` would have to check first.

**Test.** `KnownIssueCrashOfAnyParticipantLeavesEveryChangeToTheLeader` in `sim/cluster/exclusion_test.cc`.
