# `status` was OK after the first report of a gateway's threads

**Found by** code review, after an independent tester of the tools (a model) saw `ok` 1 to 2 s after a rebuild, while
requests were 12 to 14 s old. The audit's 1.3 s after a restart (`status-after-election.md`) fit it too.

**Cause.** Each thread of a gateway reports its own volumes, but the first report ended `gateway_unknown`.

**Fix.** The notice lasts until every thread has reported. A gateway of 0.2.0 states no thread count, so only the threads
that the leader has heard count.

**Test.** `GatewayIsUnknownUntilEachShardHasReported`. Neither observation was repeated on real processes.
