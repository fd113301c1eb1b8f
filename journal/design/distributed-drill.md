# The drill on separate machines

## Problem

The first operator mode drove every volume from one process tree, printed `ACTION` lines and waited for
their effect. One machine cannot send 500,000 requests/s, and the mode created and deleted its volumes
in every run. A zone of hundreds of machines is too expensive to prefill more than once.

## Decisions

**No control channel.** A coordinator would have to survive the faults under test. Recorders and the
observer write files, and the judge derives the fault's times from them. A mistake in the judge can then
be fixed after the zone is gone. Each process reads the wall clock once and counts from that second, so
the 1 s windows of all machines coincide.

**Groups are fixed before the run.** Histograms per volume and second would let the judge choose the
groups, but 60,000 volumes for 300 s are 18 million histograms. The victims are known in advance, so each
recorder lists its own chains and keeps three timelines.

**Distinct blocks in a period that is chosen later.** The local drill used to start and stop a set of
blocks. Without a channel, the options were:

| Option | Cost |
|---|---|
| Log every write | 2 million entries per recorder in 5 minutes |
| Keep each block's last write time | Wrong, because the load continues after the period |
| Count writes by (their window, the window of the block's previous write) | Exact for whole windows; 45,000 counters for 300 windows |

The last one is used, also by the local drill. Rounding the period to the nearest window gave a ratio of
1.01 for a fault of 2 s with an error of up to a second at each end, which could fail a correct run. The
period now includes both boundary windows.

**The model is saved between runs.** Without it, a run accepts any earlier run's data in a block that it
has not written, which is most of a skewed workload. The state is 4 bytes a block, plus the candidates of
unanswered writes. It is cleared on disk while the load runs, because a stale state would report correct
data as wrong.

## Checks that could not fail

Making each verdict fail in a unit test showed four that passed without evidence: the latency ratio with
no untouched request, the resume time with no touched volume, the copy ratio with no missed block, and
the deadline when none was published. All four now fail. The leak check also passed, with a remark, when
no store had been checked; it is now listed as not checked, and fails if only some were. It also compared
digests only at equal commit indexes, so a replica that was behind passed. The servers now stop gracefully
before `fsck`, and all digests of a volume must be equal.
