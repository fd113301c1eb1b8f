# Bit flips that shortened two logs

**Found by** an independent tester of the store (a model).

**How it showed.** A chain crashed just after twelve acknowledged writes. The head and the middle each had one flipped bit,
in different records, and the intact tail started last. Eight blocks read old data, the tail was emptied, and neither `status`
nor `fsck` reported anything.

## Cause

A record can be acknowledged before its commit reaches the disk. At startup the store discarded a damaged uncommitted record
and all later ones, and the replica still counted as a witness with a complete log. `fsck` did not read uncommitted data.

## Fix

- The store keeps those records, because a read error may be gone at the next start. The replica reports its former last
  index, and discards them only in a Prepare.
- Such a replica counts as a witness only if the longest reported log reaches that index. Together with the
  [wait for every member](old-disks.md), the intact log wins.
- `fsck` verifies uncommitted data.

If every member has a damaged record, the volume waits for `volume confirm`, which continues from the longest intact prefix.
The intact records behind the damage are not combined.

## Tests

`DamagedUncommittedRecordTest` in `sim/cluster/log_tail_test.cc`, `StoreDamageTest.UncommittedRecordsEndBeforeTheFirstDamagedOne`
and `WitnessCheckTest.MemberThatDroppedRecordsCountsOnlyIfTheLogCoversThem`.
