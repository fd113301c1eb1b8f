# After 16 reverts in its life, one dead server blocked a volume's next one

**Found by** an independent tester of the store's limits (a model).

**How it showed.** A volume was reverted 16 times while it was healthy. After one of its servers had died, the next revert failed, although the limit is on reverts that a replica misses.

**Cause.** The table forgot a revert only when it needed the entry, so it stayed full, and it may forget only while no former replica exists.

**Fix.** From format 4 on, the table holds 32 reverts, and a healthy volume's revert trims it to 16. So 16 are always left for an outage, also in a table that 0.3.0 has filled.

**Options.** Forgetting every revert as soon as all members know it needs no format. But it leaves 15, does not help a full table before its next healthy revert, and empties
every replica that returns from before the last revert. Forgetting beside a replica with a delete order is unsafe: it still serves repairs, with discarded versions.

**Cost.** Up to 256 bytes more in a layout.

**Tests.** `ReplicaMayMiss16RevertsAfterAnyNumberThatItKnows` and `test_revert_refused_beside_dead_server.py`.
