# A link that had healed seconds ago evicted a server

**Found by** `CongestionThatAlsoDelaysHeartbeatsEvictsNoServer`, after an unrelated change had altered the order of its messages.

**How it showed.** Eight seconds after an outage of all links had ended, a server was evicted because "it cannot reach its chain neighbors".
With the seeds 1 to 100 instead of the test's own, the code before that change failed twice, so the fault was old.

**Cause.** A server remembers a silent peer for 10 s, but probed it only while a stalled chain watched it. The stall ended before the
connection was back. The next brief stall, 5 s later, reported the peer as unreachable 37 ms after its first probe, and the leader took that
for a continuation of the confirmed failure.

**Fix.** A peer that has been watched is probed once a second for as long as it is remembered as unreachable.

**Result.** The test passes with its seed, and with 99 of the seeds 1 to 100. The remaining failure, seed 89, was not traced.

**Test.** `SilentPeerIsProbedForAsLongAsItCountsAsUnreachable`.
