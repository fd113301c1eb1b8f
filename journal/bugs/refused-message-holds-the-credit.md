# One waiting request stopped all large requests of its volume

**Found by** an independent tester of the core (a model), by reading the new credits.

**How it showed.** A read of 256 KiB waited for the server with the only intact copy of a block, or a write for space, both as documented. If any other volume of the zone was light,
every other request of over 32 KiB then waited too. No release had the credits.

**Cause.** The refused message stayed in the volume's cost, and made it heavy. A heavy volume measures its base latency with an empty window, which it never had.

**Fix.** A message that was refused in this epoch counts only against the largest credit, 4 MiB. That bound remains for a chain that refuses everything.

**Rejected.** Releasing only a message that was refused several times. One message probes for all, so the others of a deep queue would have stayed in the cost.

**Still open.** A waiting write keeps its request number, so the 256th write after it waits too. It would have to leave the window and get a new number, which needs a definite refusal that
the head remembers, as for a split. Over 4 MiB of waiting requests also still hold the large ones.

**Tests.** `test_waiting_read_blocks_large_reads.py` and `test_waiting_write_blocks_overwrites.py`.
