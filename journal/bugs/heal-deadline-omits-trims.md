# The heal deadline counts no trims above a snapshot (open)

**Found by** two independent testers (models).

**How it shows.** A volume has 60,000 scattered trims above a snapshot, and loses a server, with a `server_bandwidth` of 32 KiB/s. The deadline is 30 s, is withdrawn for "copying at most 0 B", and passes by over 20 s.
At the default budget that takes about 100 million trims.

**Cause.** A new copy must receive each tombstone, but the estimate uses the bytes of allocated blocks. Replicas do not report their number of tombstones. No fix has been tried.

**Test.** `test_heal_deadline_ignores_tombstones.py`, as an expected failure.
