# The heal deadline counted no trims above a snapshot

**Found by** two independent testers (models).

**How it showed.** A volume had 60,000 scattered trims above a snapshot, and lost a server, with a `server_bandwidth` of 32 KiB/s. The deadline was 30 s, and passed by over 20 s.
At the default budget that takes about 100 million trims.

**Cause.** A new copy must receive each tombstone, but the estimate used the bytes of allocated blocks.

**Fix.** For a volume with a snapshot or a parent, the estimate adds 32 bytes for each record that the copy has missed, and at most for each block of each upper layer.
Trims are not reported unasked, so the estimate is repeated if a copy that starts within its first 30 s shows over 5 s more of them.

**Options.** An exact count needs a counter in the store's maps and a field in every status, which servers of 0.3.0 would not send.

**Cost.** Overwrites count as possible trims, so the deadline of a volume with a long history is later than needed, by at most 0.8% of its size for each layer.

**What remains.** While only tombstones are copied, the measured rate is 0 B/s, so `status` may withdraw a deadline that is then met. The trims of an idle volume whose copy starts later than 30 s are missed if no status has followed them.

**Tests.** `test_heal_deadline_ignores_tombstones.py`, and `DeadlineCountsTheTrimsThatALateStatusReveals`.
