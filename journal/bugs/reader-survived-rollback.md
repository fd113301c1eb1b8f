# A client that had read a discarded write went on

**Found by** an independent tester of the known leads (a model), on real processes.

**How it showed.** All members restarted on copies from a config outage, and so did the writer's gateway. A reader on another gateway had read the last write. It then read the older data, and wrote.

**Cause.** A gateway learned commit indexes only from its own writes, so it could neither hold the volume back nor stop its client.

**Fix.** A reply with data carries the replica's commit index. It takes the place of the block count, which the gateway knows from its request, so the message keeps its size and needs no format gate.

**Cost.** None in speed. Such a volume now waits for `--accept-loss`.

**What remains.** The position is in memory, so a restart of the reader's gateway forgets it. Saving it would put a disk write behind reads.

**Test.** `test_reader_survives_rollback.py`.
