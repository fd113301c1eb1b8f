# The hung disk of an idle server counted as a copy

**Found by** the simulator: seed 3558965 at `85d8d80`.

**How it showed.** Five minutes after a disk stopped answering, its idle volumes were still reported healthy.

**Cause.** The sync behind each heartbeat does not reach the disk if the store has nothing to write.

**Fix.** Once a minute, the server rewrites its metadata before that sync.

**Cost.** One small durable write a minute on each server.

**Test.** `HealingCheckTest` with `kHungDisk`, in `sim/campaign/healing_check_test.cc`.
