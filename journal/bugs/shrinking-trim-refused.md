# A volume at its share of the map could not trim itself smaller

**Found by** an independent tester of the system's limits (a model).

**How it showed.** After scattered trims above a snapshot had used the volume's share, even a trim of the whole volume got `ENOSPC`.

**Cause.** The head refused every trim while a member reported the limit, whatever the trim replaced.

**Fix.** At the limit the head scans the trim's range in the open layer, and admits it if it overlaps four tombstones. It then replaces at least two whole ones by one.
A member whose store has no page location left, or that runs 0.3.0, still refuses all.

**Options.** Admitting a trim that touches one tombstone fails on a partial member, where adjacent tombstones do not merge, so that a guest could add entries
without a limit. Admitting one that replaces data fails everywhere: write a block, trim it, and repeat.

**Cost.** A scan of the map for each refused trim of four blocks or more. A tool that trims in pieces still fails if its first piece has fewer than four tombstones.

**Tests.** `OnlyATrimThatReplacesTombstonesIsAdmittedAtTheShare` and `test_full_trim_refused_at_map_share.py`.
