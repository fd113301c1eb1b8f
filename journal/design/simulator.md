# The deterministic simulator

## Problem

The protocol had been modelled only in part, and its failures need several faults within milliseconds. Real
processes reach such interleavings rarely and cannot replay them.

## Decisions

- **Observe from outside.** The checkers wrap the `Store` interface and watch messages and metadata
  commits. Hooks in the production code would have been shorter, but they would check the code's opinion of
  itself.
- **Check early, not only the history.** Of the 18 mutations, the history checker was the first to catch only
  four in one run and two in another. A wrong commit or a read from a removed server usually returns the right bytes by luck, so the
  invariant monitors report it first.
- **Linearizability without a search.** Every write has a unique value, so a sector's history is linearizable
  exactly if no two groups (a write and its reads) must precede each other. That is checked online against
  the few writes that a read could still return. Trims share the value zero; a read of zeroes adds a constraint
  only if one write can explain it, which is sound but may miss a violation.
- **One victim per seed** for faults that destroy data. Tracking which combinations of losses are survivable
  would need a second implementation of coverage in the checker. The cost is that damage on two servers in
  different blocks is not simulated.
- **A violation aborts**, like a failed `CATENA_CHECK`, and campaigns run in child processes. One path then
  handles violations, crashes, sanitizer reports and hangs.

## Bugs that it found

The first 2,000 seeds had 194 failures, some from mistakes in the simulator itself.
None of the bugs lost a write or returned wrong data. Two failed guest requests, and the others were stalls
or leaks. Shares are of the seeds that were run when the bug was found.

| Bug | Seeds | Fix |
|---|---|---|
| `emplace(...).first == begin()` read `begin()` first, so the lease wait of a chain change never ended | 6% | Two statements |
| The leader never opens connections. After the bulk connection was lost, a server with nothing to report got no command again | 2% | The server reconnects after each heartbeat reply |
| A replica whose first Prepare never finished reported prepared epoch 0, which means absent. It leaked, and the server registered again every 5 s | 1.3% | It reports 1 |
| The scheduler forgot a replica that left the record without being deleted, for example when its delete order was withdrawn | 0.2% | It is kept as unrecorded |
| A delayed heartbeat of a dead process made the leader take the live process for the previous one, and ignore it for ever | 0.01% | The previous process is ignored only while the current one is reachable |
| Smaller scrubs overtook a larger one for ever | 0.01% | No overtaking |
| A lost or skipped usage report left an outdated volume size, so a copy stayed blocked on space | 0.005% | Statuses are repeated after a lost connection |
| A gateway that subscribed before a config replica's first snapshot never learned that its volume had been deleted and purged | 2 in 500,000 | No answer before the first snapshot; missing volumes are published after each |
| Servers stayed earmarked for volumes of which they had become members, so five blocked volumes waited for each other on empty disks | 1 in 500,000 | The earmark is released |
| The only full member's disk failed every read. It repaired a block from a peer, could not read it back, and reported it as lost, so the guest got an I/O error | 1 in 300,000 | A block that a peer supplied is never reported as lost |

## Counterexamples to the initial design

- **Repair from another member is not enough.** Two members are dropped, and the only full one has a damaged
  block. Reads of that block wait. Backfill fails at it, so the returning replicas are abandoned as bad
  destinations, although they hold the block. Retained replicas are now asked too. The first version of this
  fix returned an error to the guest when none supplied the block; a scripted test showed that a retained
  replica may hold it as an uncommitted record, so the read waits instead.
- **A stall with no record in flight had no witness.** With the link from the middle to the tail cut before the
  first write, the head waited for credit but reached both others, and the middle member had nothing to wait
  for. The same happened to a member that relayed writes to a head that only the leader could reach. Both now
  count an unanswered probe or relay as a stall and ping their neighbours. Random faults hid this because they
  end; the phase with one lasting fault found it in 13 of about 900 seeds.
- **A rejoin can be a denial of service.** A server that the leader hears but its peers do not was proposed, failed
  to fetch the log after 1.2 s, and was proposed again 20 ms after the chain was repaired. The healthy chain
  was sealed for 97% of the time. The failed joiner is now held down.
- **An uncommitted session version must not be revealed.** The head refused an open and told the gateway its
  version as of the last record. A chain change discarded that record, so the gateway's next open was refused
  too, and the one after it raised the version to the value that the refused one carried. A delayed copy of the
  refused open then replaced the session's token, and the only writer was told that it was fenced (1 in
  550,000 seeds). The refusal now waits for the commit.
- **The space reserve can make a volume unavailable.** With no full member and every holder at the reserve, the
  merge cannot allocate. That is intended, but added servers did not help, and the merge reserved the whole
  volume's largest size ever even when its gaps held no data. It now reserves at most the bytes that it lacks.

## Mistakes in the simulator

- The history checker let a newer session's write supersede a pending write of an older one. An attach can
  make that pending write valid again, so the rule reported a false violation. Removing it also removed the
  main case, a paused gateway's write that lands after its successor's. The rule is back: only a session
  change of that gateway lifts it, and a refused write must stay invisible.
- I1 was reported for a duplicate of a write that had failed with ENOSPC. Its number was below the watermark,
  so the head answered OK, which the gateway ignores.
- I1 was reported when the config store was lost between an activation's commit and its delivery, so that the
  rebuild adopted the epoch before it. No member had served in the lost epoch, which the check now requires.
- The overload phase first ran after the lasting fault. A connection that the partition had broken closed
  seconds later, which is a failure and not load. The phase now runs first.
- I1 was reported once in a million seeds, when a heartbeat's sync had taken a record from the monitor's list
  and a later sync of that one volume finished first. At the instant of the member's claim, 300 of 300
  simulated power losses of its disk kept the record. A record now stays listed until a sync that covers it ends.
- The Spin model's first counterexample was a race between the initialization of its processes. It found none
  in the protocol.

## Speed

A seed took 45 ms of CPU at first. Keeping the heap between seeds (`M_TRIM_THRESHOLD`) removed most of the 25%
of system time. tcmalloc and mimalloc gained 6% and 3%, within the noise of the shared machine, and were not
adopted. The rest of the profile is flat.

## Three checks that had been loosened

Each had been changed to accept a failing seed. Each failure was the system's.

| Check | Loosened to | Now | What failed, and the fix |
|---|---|---|---|
| I5 | Retained holders counted, because an order and a later activation can share a commit | Every committed record with an order has two members that reported being full in its epoch | 14 of 6,000 seeds. An activation left orders in force with one full member until the next evaluation. It now withdraws them in the same commit |
| Budget | The window was shortened by the clock drift, and headers were not counted | Whole replies, in each second of true time | A sender with a fast clock. It now paces at the rate divided by 1.05, which costs 5% of the recovery bandwidth. The leader's expiry margin rose from 100 to 316 ms, the most that two clocks can diverge over a grant |
| Liveness on full disks | Servers were added whenever one had under 20% free | Only if the blocked allocation fits on no server | 4 of 12,000 seeds with full disks. In three, the idle space credit of other volumes counted against the reserve. The fourth was a merge, as below |

The first version of the space oracle took the waiting writes from the gateway's resends, which a gateway
need not send. It now tracks every write that was sent in the last epoch and is neither committed nor refused.

## The first million seeds on one commit

At `2aaf3ef`, seven of 1,000,000 seeds failed. The 30,000 seeds that had been run on that commit before
showed none, so a clean short campaign says little about faults this rare.

| Seeds | Cause | Fix |
|---|---|---|
| 559621 | Without a full member the volume's size is unknown. The scheduler used the last known size, 102 blocks, although trims had left 47, and the destination refused to reserve it | A merge reserves what there is and starts. After it runs out of space it moves to the member with the most room, then to a server with more |
| 501416, 940245 | A merge at the reserve alternated between two partial sources, which discards the cursor. Each grant copied a block again before it failed, which reset the failure count, so no other server was ever tried | Running out of space always counts as a failure |
| 347495 | The only servers that were not draining were filled by outdated temporary replicas of the same volume. Those may not be deleted with one full member, and left no room for a copy of 0 bytes | The blocks of a server's own replica count as room for its copy. At the reserve a backfill first applies the tombstones that it lacks |
| 360942, 930423 | A write of 63 blocks, and a merge of 118, fitted above the reserve on no server, although each had over 20% free. No server was added | None: these stalls are intended, and the 20% rule was wrong in this direction too |
| 692319 | A one-block reply costs 4,100 bytes and a header, but the smallest burst was 4,096. A reply with many tombstones could exceed it by far more | The smallest burst is 4,608 bytes, and a reply is cut to its burst |

The strict oracle also requires reads and trims to work when every other server is at the reserve, because
they allocate nothing. Such a server may now be the second member.

An exact size for a merge would need a pass over the block maps of all holders. It was not built: a failed
attempt costs budgeted bandwidth, and only for a volume without a full member in a nearly full zone.

## The second million

With the strict checks, 34 of 1,000,000 seeds failed, and none in the way of the first seven.

| Seeds | Cause | Fix |
|---|---|---|
| 23, by about 1% of a budget | A source now streams 16 batches for one request. The leader still took the destination's report as the end of a grant, and granted the budget again while a source that had missed the cancellation kept sending | The source confirms a cancellation. Until then, or the expiry, the grant keeps its budget |
| 11 | The simulator read through a guest that was still reconnecting after the overload phase | The phase waits for its guests |

Before it, 2 of 15,000 seeds with `--full-disks` stalled. A catch-up that did not fit claimed a server's last
free blocks, so the server was no candidate for another volume's temporary member. Waiting I/O now goes first.

## Sanitizers on real processes

ASan and UBSan reported nothing. Under TSan, three integration tests failed, none for a data race:

- Two crashed in Protobuf. `__SANITIZE_THREAD__` adds members to `MapFieldBase`, which Debian's library
  lacks. The TSan build undefines the macro.
- One killed a member of an "idle" volume 0.3 s after a write. A write of over 150 ms marks its volume as
  stalled for 1.5 s, so the leader rightly dropped the member. With a wait of 2 s, 18 of 18 runs passed;
  without, 16 of 34.

## Overload

The overload phase found two ways in which load evicted a server as a slow disk (6 of 5,000 seeds), and two
rarer ones after those were fixed. It found no eviction for a failed link.

| Cause | Fix |
|---|---|
| A starved CPU delays a sync by several loop iterations | The threshold grows with the server's scheduling delay |
| The probing sync finishes at once if nothing is pending, so among equally slow disks one could seem an outlier | Heartbeats carry the longest sync of records, and members are compared by their peaks |
| The other members were idle, and seemed fast | A member counts as evidence only if it has synced recently, unless the disk has hung for 3 s |
| Among equally slow disks, the queue of the busiest one multiplied its delay by eight (2 of about 35,000 runs of that phase alone) | A member counts as evidence only if its own syncs take under 50 ms |

## A deletion that a rebuild hid

Seed 627951 was the last product failure in the million. A volume was deleted while its gateway had no
config connection, and the config store was then rolled back and rebuilt. After a rebuild, a volume without a
record may be on a server that the rebuild missed, so gateways were never told that such a volume is gone.

| Option | Outcome |
|---|---|
| Report every such volume as deleted after a complete rebuild | Rejected: three silent, unknown servers would turn a stall into I/O errors on live data |
| Keep deleted records forever | Rejected: they count as pending deletions |
| List the last 256 erased ids from before the rebuild in the cluster record | Kept. It does not cover a volume that the rolled-back store never knew |

With that, seeds 1 to 1,000,000 pass.

## Two stalls at the edge of the reserve

Two of a million seeds stalled at `b8d43a4`, in a zone where every server was at its reserve or a few blocks
above it. The reserve required neither stall, so the check stayed as it was.

**Seed 196237: credit of an epoch that had ended.** A write of 2 blocks waited for a server with 2 blocks
above the reserve. That server had been dropped from an idle volume's chain without a seal, and still held one
block of its credit. A member that is dropped within a second of a write holds the whole window in this way.

| Option | Outcome |
|---|---|
| Temporary members take no standing credit | Rejected: it covers neither a window nor a full member |
| Seal every replica whose status shows an old active epoch | Rejected: a command, a sync and a report for each dropped replica when a cut heals |
| Seal them when a member on their server reports that it is out of space | Rejected: full members and backfills never report that |
| Seal them while their server has less credit left than the largest write | Kept. Any write that waits for credit implies this condition, which is one bit in the heartbeat |

**Seed 919320: every candidate was avoided.** Five temporary members each reported that they could not grant
the head's window, although one had space for the write. The planner avoided them all, found no chain, and left
all five in it, so they kept reporting. Now the one with the most free space stays. The others leave, stop
reporting, and become candidates again after 3 s. The same stall needed only one such member beside an
unreachable one, which no seed had shown.

The first tests for both passed without the fixes. In one, the dropped member was itself short of space, so it
reported a stall and was sealed for that. In the other, the scheduler shortened the chain before the first
report. The second is therefore tested on the leader's state alone, in `volume_controller_test.cc`.

## 240,000 seeds on full disks

One seed in ten has full disks, so `--full-disks` searches that class ten times as fast. After the fixes above,
two of 240,000 such seeds failed.

**Seed 74391: credit that could not be used.** A write of 64 blocks waited, rightly, for a temporary member with
21 blocks above the reserve. The member granted those 21 as credit, and again at once after each release, so the
merge of another volume never got the 3 blocks that it needed. The head now names the size of the waiting write,
and a member that cannot cover it grants nothing. The size shares a field with the demand, so `Progress` did not
grow. Granting only whole windows would need no such field, but would refuse writes that fit.

**Seed 223327: a mistake of the space oracle.** The tail acknowledged a write and was lost before the head had
learned of the commit. Every other server was at its reserve. The head cannot discard that record, which may be
acknowledged, nor commit it alone, because a resend would then be acknowledged with one copy. A new member must
store it, so even reads wait for space. The oracle had counted only writes that no server had committed. For a
server without a replica it now also counts the only copy's uncommitted records. Letting that server go below its
reserve would end the stall, but would break the promise of 5% by up to a window for each volume.

## The million at `d712349`

| Run | Commit | Result |
|---|---|---|
| 390,000 seeds, and 90,000 with `--full-disks` | `efcfb22` | All pass |
| Seeds 1 to 1,000,000 | `d712349` | All pass |
| 24 mutations | `d712349` | All caught, the last by seed 2,794 |
| Spin: 12 bounds and 13 mistakes | The model is unchanged | No violation; every mistake found |
| ASan, UBSan and TSan | `d712349` | No report |

The first ASan run crashed at the start of every simulated cluster. A header had changed while the build ran, so
six objects had an old layout of `MetadataState`. Recompiling changed exactly those six, and none of the TSan build.

Review, not the simulator, found that the members' list of retained replicas grew with each move
(`delegated-change.md`). Its limit is 16 entries, and a seed has fewer servers than that.

## Five seeds without an answer to `explain_volume`

Seeds 9139, 14556, 22886, 25815 and 33941 of the builds before `6dbcd5b` failed with that message, which was
misleading. A guest had stalled in the check of I7. The report of the stall asked the config service for an
explanation while that service was down on purpose, and its timeout hid the real violation. The report now does
without an answer.

All five traces show the same history. The rollback phase ended with a power loss and a restart of a server. The
simulated network reported the dead process's connection as closed 1 to 2 s later, although the new process was
already sending heartbeats. The leader took the server for unreachable and sealed its chains, and the config outage
took effect within 0.3 s. An outage during a change that the leader runs is a documented stall, and I7 assumes that
no fault is in progress, so the scenario was wrong. The real transport closes the connections of an earlier
process as soon as its successor connects, so that late report cannot reach a real leader.

## Mutations at `13c4eef`

The seeds caught 33 of 34 mutations, the last by seed 1,833. `leaving_member_forgets_decision` passed seeds 1 to
4,000, although seed 923 had caught it at `d712349`. More seeds were not tried. `sim_cluster_test` fails on it with a
violation of I1.

Three entries stopped matching the source within an hour, each through an unrelated edit, so a test now checks the
match on every run.
