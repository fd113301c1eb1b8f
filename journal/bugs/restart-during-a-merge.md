# A restart during a merge of 128 layers took 683 MiB

**Found by** an independent tester of the store's limits (a model).

**How it showed.** All snapshots of a busy volume were deleted, the guest wrote 500 MiB, and a server was killed. Its store of 900 MiB took 10 s and 683 MiB to open.

**Cause.** A write into a merging layer erases its block from the upper maps that the layer index names. A replay has no index, so it puts 127 holes for each
block, while the limit that triggers a checkpoint counted one.

**Fix.** A block counts once for each map of its layer, and a moved entry once for each map below its source.

**Options.** Logging the bound that the write had used would keep the replay short, but changes the format and does not help before the index is rebuilt.
Skipping maps that end below the block passes the tester's case, but not layers with scattered writes.

**Cost.** During a merge of 128 layers, a checkpoint follows each 96 MiB written to that volume instead of each 12 GiB. Nothing otherwise.

**Test.** `MergeReplayTest`. The tester's case on real processes, which takes 3 GiB, passed twice.
