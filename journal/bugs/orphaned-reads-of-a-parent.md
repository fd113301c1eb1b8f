# Reads of snapshots and parents outlived their clients

**Found by** independent testers of the clones and of the gateway (models).

**How it showed.** Reads that deleted clones had left at a stalled parent kept their memory, and a healthy volume's large reads hung. A killed snapshot reader went on
using its volume's bandwidth limit. A 32 MiB read through 8 ancestors took 270 MiB.

**Cause.** These requests belong to no attachment, so nothing cancelled them, and their completions owned the client's memory reservation. Each ancestor's answer has
the whole range, with zeroes for what it inherits, and a slice of it kept all of it.

**Fix.** Each such request names a requester, which is a weak reference. A `ViewReader` keeps the completions that wait for its parent, and each is the requester of what it has started
there. A disconnect or a deletion ends them and sweeps the ancestors, and a read that several clones share ends with its last waiter. The lookup of a snapshot and a flattening
step are cancelled at their deadlines. A volume's own blocks are copied out of an answer that has inherited ones, and the shared cache allocates a read's buffer only at its end.

**Options.** Keeping the deleted clone's object, so that the budget can still name the holder, would have left the memory in use. Removing sent fragments from the
read window was not needed: it bounds them, and they hold no data.

**Cost.** One more copy of the own blocks of a 256 KiB piece that also has inherited ones. A disconnect scans the waiting requests of each ancestor that it has requests at.

**Tests.** `sim/cluster/clone_read_test.cc`, `test_killed_snapshot_reader_stalls_the_volume.py` and `test_read_of_deep_clone_exceeds_memory_bound.py`.
