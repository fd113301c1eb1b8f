# What a replica covers, and how a damaged block is repaired

## Coverage

The initial definition was "holds the write, or a later version of the same block". Under it a
source must send every block whose version the destination does not cover, including versions from
other gaps and versions above the destination's commit index, and a pass depends on what the
destination covers at each moment.

The definition used is weaker: "holds the write, unless a later committed write replaced it". It is
enough, because a replica serves reads only with no gap at all, and then it has the later write too,
either committed or as an uncommitted record that the read waits for. Three things follow:

- A source sends exactly the blocks whose version is in the requested set.
- A cursor is just (set of versions, next block). Any source that covers the set can continue it.
  A source that covers only a part shrinks the set; nothing ever grows it, so a second gap cannot be
  closed by an old cursor.
- The metadata changes only when a gap opens or closes, never per write.

The size of a catch-up is needed for the heal deadline before any scan has run. The session table
counts the data blocks of all records, so the difference between two replicas' counters bounds it.
It overestimates under repeated overwrites: 20 writes to 10 blocks report 20 and copy 10.

## Repair

The first idea was to treat a block that fails its checksum as a gap at its version, and let
backfill do the rest with no new code. It was dropped on two counterexamples. A lone survivor with
one bad block would become partial and stall the whole volume. And a block that is bad on all three
members would make the volume unavailable for good, instead of one block.

So a read that meets a bad block fetches that one block from the other members in turn and installs
it at the same version. It needs no grant, since a guest is waiting and guest traffic bounds it. The
guest gets EIO only if every member answered and none had a good copy, and no retained replica
exists; otherwise the read is retried. Damage to the block map does become a gap, because the store
no longer knows which blocks are affected.

Known weakness, removed later ([lost-blocks.md](lost-blocks.md)): a block with no good copy fails every
backfill of its volume, until the guest overwrites or trims it.
