# A volume stayed at two copies in a zone that was 69% full

**Found by** an independent tester of healing (a model).

**How it showed.** The two servers that could take the copy were 88% full, and nothing moved off them. While any volume
was blocked, copies that shared a rack did not move apart either.

**Cause.** Only replicas smaller than the blocked volume were moved, and a blocked volume disabled the rebalancer.

**Fix.** Larger replicas move too, after the smaller ones and smallest first. A move needs a destination with space, so
this cannot cycle. The repair of the spread no longer waits for blocked volumes: a server that is being emptied for one
is already withheld from other copies.

**Tests.** `test_blocked_beside_free_space.py` and `test_spread_with_blocked_volume.py`. Before the fix the second
failed in three of four runs.
