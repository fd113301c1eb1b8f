# A scrub could run for ever while the status was OK

**Found by** an independent tester of the store's limits (a model), and the simulator.

**How it showed.** A volume whose oldest snapshot was deleted regularly was never scrubbed to its end. In ten simulated seeds, small periodic scrubs kept suspending a large one.

**Cause.** The cursor named a layer and a block, and went back to block 0 when the layer grew. The scheduler suspended a long grant for any of the same urgency that was
64 times smaller, which is right for copies, whose backlog ends, but periodic scrubs recur.

**Fix.** The cursor names an interval of versions, which a merge does not change. After it, the scrub reads only the later versions of the merged layer. Periodic scrubs
do not suspend each other. `status` lists `scrub_overdue` for a scrub that has been due for a whole interval.

**Options.** Keeping only the block would skip the merged layer's blocks below it in every round of a regular rotation.

**Cost.** A small volume's scrub may wait for a large one. The time since when a scrub is due is not stored, so an election resets the warning.

**Tests.** `ScrubKeepsItsProgressAndVerifiesTheLayerThatMergesIntoItsOwn`, `SmallPeriodicScrubsPreemptNoLargeOne` and `ScrubIsReportedOnceItHasBeenDueForAnHour`.
The tester's case on real processes passed twice, but depends on their speed.
