# Two cases that one disk cannot decide

**Found by** code review. In each case two histories leave the same bytes on a disk and need opposite answers, so no change to
the store's recovery can settle them. The other members can.

## Damage to the last group

**Why it is undecidable.** A power loss keeps any subset of the unflushed sectors. Take a group that was durable and
acknowledged, and of which the medium later lost a sector. The same group, torn at that sector before anyone was told, leaves the
same disk. The first history requires a refusal or a repair. The second is every power loss under load, and requires that the log
ends before the group. Only a later group tells them apart, and the last group has none.

**Why one intact copy is enough.**

1. An acknowledged record is durable on every member of its epoch.
2. A member that drops its last group has restarted, and then looks like a member on a slightly old disk.
3. A chain change accepts restarted witnesses only when every member has reported, has lost its disk, was removed or was left out
   by `volume confirm`. A witness that has not restarted has dropped nothing. A freshness stamp does not cover the last group.
4. The longest log wins, so the record survives if any remaining member has it.
5. If none has it, but the leader or a gateway knows of the acknowledgement, the volume waits for `volume confirm`.

So a write is lost silently only if its group is damaged on every remaining member, each of those has crashed within 400 ms of
writing it, and no gateway and no config leader remembers it. `docs/guarantees.md` states that as an assumption.

| Option to shrink it further | Verdict |
|---|---|
| Confirm the log before a server exits on SIGTERM | Chosen. A planned stop within 400 ms of a write had left the same ambiguous tail as a crash, for as long as the server was down. It costs one log write for each stop, and waits at most 1 s for it |
| Acknowledge after a second durable write that confirms the first | Two flushes in sequence in every write. It restores no data, and only turns the dropped group into a corrupt store |
| Confirm after 20 ms instead of 200 ms | A further log write for each lone write, and the window remains on every busy store, which always has a last group |
| If only a data block is wrong, drop only that volume's records | Needs a log entry for the drop. It helps only if three disks have damage in the same 400 ms of log, in different volumes |
| Keep such a record as a damaged one | Every ordinary power loss would leave members that are no intact witnesses, and volumes would wait for an operator |

## A torn block of format 1

"The guest wrote X" and "the guest wrote Y, which has the same CRC32C, and the location still holds X" leave the same disk. All
ext4 superblocks share one CRC32C, so X could be that of another tenant.

| Option | Verdict |
|---|---|
| Drop the unconfirmed groups of format 1, or mark their blocks as lost | After a power loss of the whole chain they are unconfirmed on every member, so acknowledged writes would be lost |
| Treat a record with the CRC32C of an ext4 superblock as damaged | The first plan, with two faults. The superblock is the last thing that an unmount writes, so it is the likeliest record to be unconfirmed on all members at once; the volume would wait, and `volume confirm` would lose that write. And there are more constants: a backup superblock is at another offset, PostgreSQL's control file ends with its CRC32C too, and an ext4 extent block has one for each inode |
| Compare the members' data for every uncommitted record of format 1 | Built first, since it needs no knowledge of the content. But after any crash the head has records that nobody else has, so a chain of two always waited for an operator. I had judged that case rare; the stopped cluster of 0.1.0 in the upgrade test has one |
| The same, but drop such records without waiting | Loses an acknowledged write if the other member is on an old or damaged disk |
| Compare the members' data, only for records with a self-checksummed block | Chosen. An earlier version of this entry rejected a comparison because the torn record may be the only copy. But then it was not acknowledged, and may be dropped |

A stale block passes only if it has the CRC32C of the new one, so it is self-checksummed too, and recovery can test what it finds.
`has_embedded_crc32c` needs no list of constants: it looks for a CRC32C that follows the bytes it covers, from the start of any sector.
A seeded CRC cannot be verified, so ext4's extent and multi-mount blocks count by their magic. Its inodes, directories and journal,
and the metadata of XFS and Btrfs, do not store the CRC directly after the covered bytes, so their CRC32C varies.

A restarted member reports a digest of the data of each such record. That needs no new durable state, because the record keeps its
entry type until it is committed or replaced.

| The record | Result |
|---|---|
| Is committed on any member | It was durable on all, so it is intact |
| Has the same digest on two witnesses | It is used. A member with other data discards its own and fetches it |
| Has no such pair | That member's log ends before it, and the member counts as one with a damaged record. Two other witnesses proceed. With only one other the volume waits, since that one may be on an old disk, and `volume confirm` of the holder keeps the record |

A block that an unconfirmed group of format 1 installed for a backfill becomes a lost entry, in the same group that confirms the
log. The source of the copy still has it, and a repair restores it.

**What remains.** Two members could tear the same record and hold the same stale block, or the block could have a seeded CRC of
another format, which collides only with blocks of the same seed. A block that an
earlier release has already accepted after such a power loss is ordinary data by now; the changelog says so. If both other members
return on old disks, such a record that was acknowledged, and that the third had not committed, is dropped, like a damaged one.

The Spin model has no block content. In its terms, a member with an unverified record is one whose restart has shortened its log.

## Tests

`sim/cluster/log_tail_test.cc` flips a bit in the header, the payload or the data of exactly the last group, on each subset of three
members (21 combinations), and starts the intact ones a minute after the others. It also converts the last record to format 1 and
tears it on each member. `src/store/recovery_test.cc` has the cases of one store.

Checked once with real processes: 0.1.0 was killed while only its head had a new superblock, whose block was then replaced by that of
another file system. 0.2.1 returned the foreign block in 3 of 3 runs, and this version the previous content. A superblock that was
acknowledged just before the kill survived without an operator.
