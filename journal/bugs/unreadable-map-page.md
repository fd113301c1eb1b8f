# Seconds of read errors destroyed intact data

**Found by** an independent tester of the store (a model).

**Symptom.** All three disks failed reads for 3 s. One guest read left 7 MiB as EIO for good.

**Cause.** After 0.3 s the store treated an unreadable map page like one with a wrong checksum: it logged lost entries for
its range and freed its blocks. An error of the disk says nothing about the page's content.

**Fix.** Such a page reads as lost, but nothing is logged. It is dropped only when repairs or writes cover its whole range.
`ReadErrorMonitor` reads it again with a backoff, and the replica then asks for another repair, which finds the blocks intact
and clears the damage report. The same holds for unreadable data blocks, which were reported as lost until the next scrub.

Keeping the page needed three more rules:

- A repair that only lowers the version of a lost range keeps that in memory. A logged entry would hide the returning page.
- A backfill fails if the page hides whether its block is newer. Before, it skipped the block, which was then repaired as
  lost. With a page that returns, the replica would have served the older block.
- Writes above the page cannot be merged, so the replica takes no more when they would crowd the checkpoint.

**Rejected.** A probe of the superblock tells a dead path from a bad sector, but not a transient error of one region. Failing
the store loses nothing, but makes one bad sector cost a whole copy.

**Cost.** The blocks of an unreadable page stay allocated until it is replaced, and the sweep for other dropped pages
waits as long. A merge without any full replica waits for such a page instead of finishing with a lost range.

**Tests.** `src/store/read_error_test.cc`, and `test_data_survives_transient_read_errors` in
`tests/system/store/test_read_errors.py`.
