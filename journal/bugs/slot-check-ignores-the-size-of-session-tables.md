# The simulator takes large session tables for a leaked slot

**Found by** the simulator: seed 61083444 on commit `7c1e1691`, and on `f81a96cb`. Seed 61168726 on the first has the same counts, also in format 2. The check is most likely wrong, and is not yet changed.

**How it showed.** "healing: storage-0 uses slot_count=4, expected at most 3". The server had two replicas, and the zone had format 2 and so no snapshots.

**Cause.** A store counts the larger of its slots and one slot for each 640 bytes of replica state (`DiskStore::count_used_slots`). Both volumes had had over 160 clients, and a full table of sessions takes nearly 1 KiB.
The count alternated between 3 and 4 while the replicas stayed the same, which a leak would not do. The state's size itself was not measured. `count_allowed_slots` knows only the first term.

**Proposed fix, not tried.** The check should compare the slots of replicas and layers alone.

**Test.** None.
