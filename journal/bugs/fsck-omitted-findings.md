# `fsck` passed a destroyed block 0, and lost its report to one bad store

**Found by** an independent tester (a model).

**How it showed.** With block 0 overwritten, `catena fsck` exited with 0 and said nothing. With `--json` it printed no report at all if one of the stores could not be opened.

**Cause.** It runs the server's recovery, which passes over a damaged copy of the superblock and falls back on the backup. And its loop returned at the first error, before the list was printed.

**Fix.** It reads block 0 itself, reports `damaged_superblock_copies`, and fails for one. A store that cannot be opened gets an entry with `error`, and the others are still checked.

**Cost.** A program that reads the JSON list must expect an entry without the counts. It got no list before.

**Not fixed.** The backup in the last block is not checked, because a store need not have one.

**Test.** `test_destroyed_superblock_sector.py`.
