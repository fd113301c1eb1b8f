# One restart at 93% full left two copies

**Found by** an independent tester of healing (a model).

**How it showed.** A replica that lacked 16 KiB was deleted, and no server had 8% free for a new copy.

**Cause.** A backfill counted as a new copy if it had to allocate over half of the volume, which is true of any catch-up
of a nearly empty volume.

**Fix.** A retained replica, one that has rejoined, and one that holds the volume's first write are catch-ups, with the
5% floor. A new leader cannot tell a rejoined replica that never held a write from a new copy, and still applies 8% to
it.

**Tests.** `test_catch_up_floor.py`.
