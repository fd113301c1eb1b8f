# A link that had healed seconds ago evicted a server

**Found by** `CongestionThatAlsoDelaysHeartbeatsEvictsNoServer`, after an unrelated change had altered the order of its messages.

**How it showed.** Eight seconds after an outage of all links had ended, a server was evicted because "it cannot reach its chain neighbors".
With the seeds 1 to 100 instead of the test's own, the code before that change failed twice, so the fault was old.

**Cause.** A server remembers a silent peer for 10 s, but probed it only while a stalled chain watched it. The stall ended before the
connection was back. The next brief stall, 5 s later, reported the peer as unreachable 37 ms after its first probe, and the leader took that
for a continuation of the confirmed failure.

**Fix.** A peer that has been watched is probed once a second for as long as it is remembered as unreachable.

**Result.** The test passes with its seed, and with 99 of the seeds 1 to 100. The remaining failure, seed 89, was not traced.

**Still open.** A later commit made the test fail in another way. A link worked for 3 s after its confirmed failure, and congestion then
silenced it for just over a second. The leader counts a report within four failure timeouts of the last as the same failure, so that one
report evicted a server. It starts again from zero only if a stall report in between shows the link working, and no chain on that link
had stalled. A reporter that says how long the peer has been silent would tell the two apart. That was not built, so any change of the order
of messages fails this test with a chance of about 1%.

**Test.** `SilentPeerIsProbedForAsLongAsItCountsAsUnreachable`.
