# A restarted gateway shrank a running machine's volume

**Found by** an independent tester of attachments (a model), on real processes.

**How it showed.** Valid requests failed beyond the size that a partitioned config replica had.

**Cause.** The size in the `clients` file has no revision, so any record replaced it.

**Fix.** A cached size never decreases.

**Test.** `tests/system/ownership/test_restarted_gateway_shrinks_volume.py`.
