# Damage on more than one server

## The problem

Three reproductions on real processes failed with commit `f22f599`:

- One bad map page made a replica forget all of its coverage. With one server lost and a different
  bad page on each survivor, the volume was unavailable for good, although every block had a good copy.
- A block that was damaged on every copy failed each backfill, so the other blocks never got their
  third copy.
- That volume never became healthy, which stopped the scrub of the whole zone.

The simulator had missed all three, because it destroyed data on only one server of a run.

## One entry kind for both

Gaps are sets of versions, and a bad page is a set of blocks, so a gap cannot describe it. The options:

| Option | Why not |
|---|---|
| Gaps in two dimensions, versions by blocks | Every rule about full members, witnesses and sources would need the second dimension |
| A list of damaged ranges in the replica's metadata only | 4 KiB bound it, and a list that is joined to fit turns good blocks into EIO |
| A map entry that says "lost" | Chosen |

A lost entry has a range and a version V. It means that each block has the content of its last write
up to V. For a bad block V is that block's version. For a bad page it is the page's highest version,
which the directory already had. So it obeys the rule that backfill had all along, the higher
version wins, and a guest's write or trim replaces it with no new code. Like a merged tombstone, it
is selected by a scan for any version up to V.

The replica stays full. The list in its metadata remains, but only to report and to aim the repair, so
joining its ranges costs a longer scan and never an error.

## When a repair may replace it

The first version took whatever a peer had. That returns stale data when the peer is a retained
replica, or a member whose commit index lags. The rule is now: a block of version w replaces a lost
entry only if its source covers (w, V]. A block that the source does not have counts as version 0.
Two traps on the way:

- The old repair asked for the versions up to its own commit index. A block that the peer had
  overwritten since was then missing from the reply, which now reads as "never written". A repair
  selects every version, and skips those that it has yet to commit.
- Block status reported a page without data entries as unallocated, without reading it. An export
  would have turned a lost range into zeroes. The directory now counts lost entries.

## Who repairs

The source of a backfill used to repair its own block first, without a grant. For ranges that would
be unbudgeted traffic, so it is gone. The source sends what it has, lost entries included, and the
leader gives each member that reports damage a repair grant: a scrub of those ranges, from each other
holder in turn. Only a block that a guest waits for is fetched without a grant, as before.

Always accepting lost entries was the simplest rule, but a source whose disk fails every read would
then produce a "full" copy of nothing. So a backfill ends at the first lost block.

The first rule for going on was local: accept if the next attempt gets no further. It passed the
reproductions and 600 seeds, and **lost data with damage on only one server**, in one of about 5,000
seeds with many bad pages. Both other members were behind, with different gaps. Each caught up from the
damaged one, and the lost entry, having the higher version, erased their good blocks. No single one of
them covered (w, V], so neither had been able to repair it. Two changes followed:

- An answer that cannot replace a lost entry still lowers its version, to the highest one that the
  source does not cover. Partial holders therefore add up, in as many rounds as it takes.
- The leader decides. A backfill may copy a lost entry once its source has asked every reachable holder
  and nothing is erased, as in a new copy, or once the source has asked every holder.

That version could livelock, in one of 2,000 seeds. Repairs backed off after every grant, to 8 s, so
asking four holders took longer than the eight failures after which a backfill's destination is
replaced, and each chain change started the asking again. A repair now waits only after a grant that
brought nothing, and a backfill that has failed waits for its source's repair. Held reads of a lost block
caused chain changes too, so a chain change now forgets only the answer of a replica that joins.

Since a full member can now lack blocks, two full members no longer prove that a retained replica is
superfluous. All are kept until two members have no damage or have asked every holder. The simulator
also showed a third copy being deleted for space while its replacement was still running, which then
found the other two damaged. It now stays until that copy ends.

A partial replica's pages are sparse, so one of them may span most of a volume. In a merge, its lost
entry would erase the older blocks of the other holders in all of that range. It is true that none of
them is known to be current, but an operator may prefer them to nothing, so a partial source refuses
to send a lost entry that is longer than one record.

## Smaller faults of the same class

| Fault | Now |
|---|---|
| One failed read of a map page discarded it | Four attempts within 0.3 s, for a wrong checksum too |
| One bad sector failed all blocks of a 256 KiB request | The request is repeated block by block |
| One failed write failed the store | Four attempts. A failed flush is still fatal, because it may have discarded earlier writes |
| An unreadable sector in a log window, even beyond the log's end, kept a store from opening | Only a block that recovery needs does |
| A member held the read of a lost block for ever, because its record still named a retained replica that was deleted | The leader sends the current record to a member with damage |
| Tombstones that filled the map area made a partial replica forget its coverage, which for a temporary member is the second copy of acknowledged writes | It refuses further records and is replaced, like a member without data space |

Turning those tombstones into lost entries was considered and dropped: it still gives up a copy of
acknowledged trims.

The last page of a map reaches to the largest block number, so its lost entry extends beyond the
volume. Clipping it at the volume's size was dropped, because a member may learn of a resize after the
first write beyond the old size, and would then return zeroes for it. Reports are clipped instead.

## What 200,000 seeds found

The store check had ignored lost ranges. With them counted, 23 of 200,000 seeds failed at `61b8c92`.

| Seeds | Cause | Fix |
|---|---|---|
| 111150, 138961, and probably 103196 | A new member covers no version until its first pass ends. Its repair grant then finished without a request, and still marked the source as asked. Reads returned EIO although a retained replica had the block, or that replica was deleted | Only a repair that has visited every damaged block marks its source |
| 84056 | An acknowledged write was on two servers. One was dropped before it learned of the commit, and the other's copy was damaged. The retained replica served only committed blocks, counted as asked, and was deleted. So one bad disk lost a write | A repair request carries the source's entry in the retained list, and the source commits through its base index, as on a seal |
| 21874, 38869, 64333, 66089 | A damaged page whose highest version was 0 became a lost entry of version 0. No scan selects that version, so no repair saw it, but reads and `fsck` did | Such an entry is not lost: nothing was ever written there |
| The other 15 | Read errors had cost map pages, and the new check fired while their repair was running | The check now waits for the repair, without starting a scrub |

Reading the traces showed one more gap. Two members with undetected damage counted as holding the data, so a retained
replica could be deleted while the third member still had to ask it. It now stays until no full member has it as a
source.

The unexpected EIO of seed 964572 at `673fc6b` is explained in [outdated-delete-order.md](../bugs/outdated-delete-order.md).
