# Freshness stamps, and when a loss must be accepted

## Problem

A restarted server may run on an old copy of its disk. Version 0.2.1 had three defenses: it waited for every member, it
recorded the commit indexes of 100 written volumes a second, and it asked running gateways ([earlier entry](../bugs/two-old-disks.md)). That left:

- With 60,000 busy volumes, an index was 10 minutes old. Copies from within that time passed.
- Two old disks beside a stopped member waited, but `status` advised `server remove`, which served the old data without a warning.
- `volume confirm` recorded a loss whether or not there was one, so the record could not be used to stop clients.
- After `config rebuild --force`, a former member that had kept running passed as a witness, and discarded the missing servers' chain.

## Options

| Option | Cost at 900 servers and 60,000 volumes | Verdict |
|---|---|---|
| Every volume's commit index, each second | 60,000 status requests and records a second | 600 times the old load. It also proves a disk old, never fresh |
| A boot counter | None | A copy from the same boot passes |
| A counter of the server's own | As stamps | A copy that runs catches up with the original's count, so the two cannot be ordered |
| A stamp from the leader for each server (chosen) | One record of about 15 KB a second, and one small write a second on a busy server | |

The recorder of commit indexes is deleted. Until the format gate opens, only the gateways and earlier recorded indexes reveal old disks.

## The server keeps the verdict

The first plan had the leader commit a verdict for each restarted server, which would hold its old stamp until then. That needs a record
for each server and a boundary "until a later epoch", but epochs are counted for each volume. It also delays every chain change after a restart by a commit.

Instead every message of commands carries the recorded stamp. The server compares, marks its replicas, and syncs the marks before any new
stamp. A copy of the disk therefore has either the marks or the low stamp. The leader stores nothing but stamps.

`spec/freshness.pml` has 3.2 million states. Each of these variants is a seeded mistake that Spin finds:

| Variant | Failure |
|---|---|
| The verdict comes only with heartbeat replies | A seal overtakes it, and an old disk reports as fresh |
| The verdict is not stored | The stale disk takes a stamp, restarts, and is fresh |
| A server echoes the stamp that it found | After a rebuild the leader records it, and the old disk vouches for itself |
| A disk without a recorded stamp is fresh, or a rebuild keeps the backup's stamps | Any copy passes |
| The stamp is written without a sync | It overtakes a large append, after which the server is idle and never stamps again |
| One stamp for each process | The boot counter |
| The leader keeps only the highest stamp | Safe, but the original disk is stale once a wrong one has run |

The last matters because "put the original disk back" is the advice that loses nothing. A disk that is behind therefore reports the range of stamps
between the recorded one and its own first. Only the replaced disk can hold one of those.

A mark ends at the replica's next activation, not at its next Prepare. A Prepare may belong to an abandoned change that rested on
`--accept-loss`. The next change would then find a fresh witness, and record no loss.

## Wrong guesses

- **Every process stamps once at its start.** `TwoOldDisksBesideABlankOneWaitForTheOriginalDisks` failed. The copies were from a config outage and
  passed as fresh, the gateway revealed them, and their new stamps then made the originals stale. An unchanged disk that matches the record now takes none.
  If such a copy serves other volumes, the original is still stale, which costs an `--accept-loss` and no data.
- **Every process could report a replaced range,** which would have covered that too. But a copy from before a process's first stamp may already have
  activated an epoch. It would lie in the range, and be fresh for ever.
- **A rebuild wrote an empty record of stamps.** The etcd layout stores an empty value as a deletion, and the followers aborted on it. The simulated store
  keeps empty values, so only the tests of real processes failed. The rebuild now erases the key.
- **A salvage took a stale replica for a witness,** and refused with "its replicas together hold every write". It now reports that the last writes are lost.
- **The first property of the model,** that the original is always recognized, failed: an election can forget a stamp that was heard and not committed.
  It holds for committed stamps.

## The window

An offer and its echo each wait up to 250 ms for a heartbeat. With the offer and the commit at unrelated times, a write could stay uncovered for 2.5 s. The stamp
therefore rises 400 ms after each commit, so that the echoes arrive just before the next: at most 1.7 s by calculation. `StampWindowTest` checks 2 s at
20 phases. The leader also judges by stamps that it has heard and not yet committed.

A disk's first stamp is echoed and committed at once. It took up to 0.6 s, in which the simulator crashed a new zone's servers and found them unknown.

## The witness rule

One fresh witness suffices once no member is missing. Before, a stale, a blank and a current disk needed an operator. The price is that one copy
from the window beside two blank disks now passes, where two copies were needed. No member has its current disk in either case.

A missing member is still awaited, even beside two fresh ones, because it closes the window (`FRESH_WITNESS_SUFFICES_ALONE` in `spec/chain.pml`).

## Where `--accept-loss` is checked

The check in the command only advises. The witness rule enforces it from the seal reports, because a removal can precede the return of the old disks.

| Option for `server remove` | Why not |
|---|---|
| Require it whenever no other member is known to be fresh, also while they are down | It would be routine after a power loss, and would accept in advance what nobody has seen |
| Store it in the server's record | It would cover volumes that were safe when the operator decided |
| Let `--force` imply it | `--force` gives up a replica, and the volume stops. This lets it go on with older data. Old scripts pass `--force` |
| Confirm the volumes that wait for that server now (chosen) | An election before their change forgets it, and `status` then advises `volume confirm` |

`volume confirm --accept-loss` records a loss even if its witness is fresh. The first version did not, to spare running clients. But an operator who has just restored
a copy from the window knows more than the stamps do, and a client on a stopped gateway would then have continued on older data.

After a forced rebuild, a later chain includes a member of the adopted one, and has two members. So it can exist only if a member is missing and a second
server is too. Removed servers still count, or removing one of two would lift the rule. Blocking on a single missing server was rejected: one dead host and a
loss of etcd would stop 200 volumes until the operator accepts a loss, which then fails their clients.

## What remains

**Old disks in the window.** Take two runs that are equal until time T. In the first, the zone loses power at T. In the second, a chain acknowledges one more
write, nothing outside that chain stores anything afterwards, the zone loses power, and the members get their disks from T back. Every disk is then equal in both
runs, and no process survives. Any system acts alike in both, and in the first it must resume with the data of T. So it loses the write in the second.
The only way out is a durable record outside the chain before each acknowledgement. That is a fourth member, to whose disk the same argument applies, and a config
outage would stall every write. The window can be made shorter, but not empty, and it lasts for as long as chains serve without the config service.

One part of this case is a defect, and not covered by the proof. If all three members start on copies from the window, `ChangeCoordinator::reconcile` counts the
log as proven and records no `Rollback`. A current disk that returns later is therefore neither reported nor emptied. Recording a `Rollback` whenever no witness kept
running should close it, at the cost of one for each volume after every power loss of the zone.

**A forced rebuild after a disk loss.** Let a chain move from A, B, C to C, D without A and B learning of it. C is missing, D has a new disk, and the store
is lost. The reachable disks are those of a zone in which the chain never moved, and D was replaced for no reason. Refusing there is the rule for a single missing server, above.

**Older data after an accepted loss.** A record's offset is stored only in that record. Take two runs whose lost write goes to block 1 or to block 2. The
remaining disks are equal in both, so a system that fails block 1 in the first must fail it in the second, and likewise every block. It can refuse the whole
volume or serve older data, and it refuses until `--accept-loss`. A running client may have seen the write, so the record names the first epoch without it (`DataLoss.epoch`), from which
gateways tell the clients to stop.

## Tests

`src/storage/disk_stamper_test.cc`, `sim/cluster/freshness_test.cc`, `test_old_disks.py`, and the phase `sim/campaign/old_disks.cc`, in which the operator
never accepts a loss and every read is checked.
