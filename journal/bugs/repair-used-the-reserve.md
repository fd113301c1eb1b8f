# A repair took free space below the reserve

**Found by** a review of changed checks (a model).

**How it showed.** Since `0e354a5`, any block that replaced a lost entry was exempt from the reserve. That is neutral only if a
dropped map page has freed the space and nothing has taken it since. A block that a backfill had copied as lost freed nothing.

**Fix.** The blocks of a dropped page count as used until they are repaired, and a repair is exempt only for that many. The
count is in the checkpoint, and never exceeds the replica's damaged blocks. The repair for a guest obeys the same limit. Without
space it answers the read with the fetched block and stores nothing.

| Option | Why not |
|---|---|
| Count every lost block as used | A sparse page spans gigabytes that were never written |
| Keep the count in memory | After a restart, a nearly full server would never repair |
| Keep only other copies out of the freed space | A guest takes it, and the repair then crosses the reserve |

**Cost.** A page that fails its reads is kept until all of its blocks are replaced, so up to 408 blocks of a store exist twice
meanwhile, as in any overwrite. A block that was copied as lost stays damaged while its server has under 5% free.

**Tests.** `RepairSpaceTest` in `src/store/read_error_test.cc`, and `BlocksThatFreedNoSpaceAreReadButNotRepairedInsideTheReserve`
in `sim/cluster/repair_test.cc`. The simulator checks the reserve for every install.
