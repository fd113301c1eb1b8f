# Space credit between chain members

## Problem

A full disk must give ENOSPC for new blocks, keep overwrites and trims working, and never stall a
chain. Two facts make that hard. Cut-through forwards a record before anyone has stored it, and the
head cannot take back an index. And an overwrite needs space too until it commits, because it may
not replace committed data. The smallest store has 64 MiB and a withheld share of 4 MiB, while one
`nbdcopy` has 64 MiB in flight.

## Options

These were compared by counterexample, not by measurement.

1. **A "nearly full" flag from each member, with the withheld share absorbing the overshoot.** No
   cost on the hot path. But the overshoot is the sum of all volumes' windows, which no fixed share
   bounds. It can also deadlock: server X fills its share with volume 1, which waits for Y, and Y
   fills its share with volume 2, which waits for X.
2. **A member that has no space refuses the record, and a chain change truncates the log.** Correct,
   but it makes the config service part of flow control exactly when the zone is in trouble.
3. **Credit for allocating writes only.** The head would need a block map lookup, which may be a
   disk read, in front of every write, and overwrites would still deadlock as in 1.
4. **Credit for every data block, plus a flag that says whether it may allocate.** Chosen. The map
   is consulted only while the flag is off.

## Details that were not obvious

- Credit travels in the commit message that goes up the chain anyway, so a steady writer pays
  nothing. A volume with no credit pays one extra round trip, so each member keeps a standing
  credit. It comes from a fixed quarter of the withheld share. The first idea, a share of
  1 / replica count, sums to a harmonic series as replicas are added and would exceed the whole
  withheld share at about 5,000 replicas.
- Members grant different amounts and only the head knows the minimum, so the head cannot return
  credit by "spending" it. It starts a new round instead, in which everyone counts from zero. The
  same reset breaks the cycle in which two chains each hold half of what the other needs.
- A stale "full" flag would give ENOSPC after a trim on another volume had freed space. The head
  therefore refuses only on an answer to a probe that it sent after the write arrived.
- The first commit message doubles as the signal that every member is active. Without it, records
  that reach a member still persisting its activation would be dropped and wait for a retry.

## Credit and the reserve

Recovery may fill a store to 95%, and at first all unused credit counted against that. 200 replicas hold
a block each, which is 10% of a store of 8 MiB, so at 85% usage a temporary member got no space. Tenants'
credit is backed by the withheld share, and now only the credit of temporary members counts.
