# Scrub verified the page cache

**Found by** an independent tester of the core (a model).

**How it showed.** With `storage.buffered_io`, one block was damaged on each disk in turn, five scrubs apart. None repaired it,
and after a restart it was lost.

**Cause.** Scrub read through the operating system's cache. Only the read-back of a repair evicted its blocks.

**Fix.** Each scrub or repair grant first evicts the store's whole cache, through io_uring. Evicting each block before its read
would block the event loop, miss the map pages, and skip a block that is part of a large folio.

**Cost.** With `storage.buffered_io`, reads after the start of a scrub come from the disk.

**Test.** `tests/system/store/test_scrub_with_buffered_io.py`.
