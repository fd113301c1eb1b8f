# New damage inside a joined range counted as already asked for

**Found by** code review.

**How it showed.** A replica reports at most 32 intervals of damage, and joins the closest. A block that was damaged later
between two joined ones did not count as new. Its read skipped the retained replicas that had been asked for the others and
returned EIO, and no grant asked them again.

**Fix.** The replica also keeps the exact set in memory, like the sources that it has asked.

**Cost.** 16 bytes for each damaged interval, and one more repair grant after a restart.

**Test.** `DamageInsideAJoinedRangeIsAskedForAgain` in `src/storage/storage_server_test.cc`.
