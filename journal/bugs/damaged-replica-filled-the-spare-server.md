# A former copy with lost map pages kept its volume at two copies

**Found by** the simulator, in seed 10415143 at `16016e1`.

**How it showed.** A retained replica had lost its map pages, and filled the only server that could take the third copy. The guest trimmed the
volume to one block. The replica neither rejoined nor was deleted, and `status` asked for another server.

**Cause.** A store counts the blocks of lost pages as used, but the replica's `used_bytes` omit them. The scheduler took the difference for
deletions and trims that the server was about to execute, and waited for that space without an end.

**Fix.** It does not wait for such space for a damaged replica. Like any other former copy that cannot rejoin, that one is deleted beside two
full members unless a repair needs it, and a new copy follows.

**Test.** `DamagedReplicaThatFillsTheOnlySpareServerIsReplaced` in `src/recovery/planner_test.cc`.
