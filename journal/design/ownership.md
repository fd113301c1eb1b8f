# Exclusive ownership

[ownership-in-the-gateway.md](ownership-in-the-gateway.md) has the gateway's half.

## Problem

Through release 0.2.1, the client that connected last won. The gateway had to guess which connection was which client, and the head
which of them had come first, from connection ages, table versions and its own memory. That took about 3,500 lines and caused 18 of 60
known issues. It was also wrong when every guess was right: a machine that was started twice read its ext4 journal, the first machine
committed more, and the second then wrote from its outdated view. 1 to 3 fsynced files were gone in 5 of 5 runs.

| Rule, tried with real QEMU against Python servers | Result |
|---|---|
| The last writer wins, if its reads are still valid | A second start beside an idle machine stops production, and `nbdcopy` destroys a running one. |
| Exclusive; refuse the second writer | 3 of 5 migration targets paused, because libvirt closes the source only after the target has resumed. |
| Exclusive; hold the second writer | Chosen. 20 of 20 migrations, and the longest hold was 143 ms. |

## What the log holds

The first design kept the held writes and the handovers at the head, and ordered clients by the index of their open record. Each of
these turned out to be avoidable.

| Question | Options | Choice |
|---|---|---|
| How a client acquires | With its first write, or with a request of its own | `ACQUIRE`. It costs the first write one more commit. But a delayed write of a client that has ended could acquire, and the table would have to remember every ended client to refuse it. A delayed `ACQUIRE` fails on one version number, and even a successful one outdates nobody. The head also holds no payload, so there is no bound to choose. |
| A client's id | Random from the gateway, beside its open index; or one counter in the table | The counter. It is the order too, and it continues the generations of format 2, which rollbacks had raised by 2^20 each and so past any log index. An unknown past needs no order of its own: `first_access_index` 0 refuses it after any write. |
| Voiding old requests | A new token for each acquisition; or a constant token and an `acquire_index` | The second. With a new token, a write that was applied and not answered would be resent under another name, so the gateway would first have to collect an answer for each. |
| Handovers | A bounded list in the table; or an index in the client's record | The index. The table only stores when the last writer began. There is no limit, no record, and nothing to end when the client exits. |
| The order after a handover | Compare with the last writer; or with the highest number that has written | The highest. Otherwise a handover to an old client revives those between the two. |
| The gate | Servers convert each volume when they learn of it; or the first request of version 3 does | The request. It proves that the gate is open, so nodes may learn of it in any order, and the gate's opening costs no record for a volume without a client. |
| The owner's name | A label in the table; or the gateway and pid | The pid. A record tag has 40 bytes, and the table is written with every commit. It has 184 bytes, against 85 with one session. |

## A first access beside an owner that has ended

A machine is killed with writes in transit and started again. If the new process reads before they land, they outdate it, and the
only client is refused. Asking the owner's gateway solves this unless that gateway is cut off.

| When it does not answer | Verdict |
|---|---|
| Wait for the expiry | Every reader of a cut-off host's volume would wait 30 s, and would release a live owner. |
| Proceed after 2 s | The partition heals, the dead machine's writes land, and its successor is refused. Spin shows it as `SILENT_OWNER_KEEPS_WRITING`. |
| Always void the owner's writes in transit, and never ask | Simplest, but each backup job would stall production for two commits, and the writes before an `NBD_CMD_DISC` would be dropped. |
| Ask, and void after 2 s of silence | Chosen. The owner stays the owner. If it is alive, it acquires again and resends, and its guest sees nothing. |

## A third writer beside an idle migration target

A test with real processes found an outdated write that the model had allowed, because its monitor knew only reads. A target carries its source's
cache without having read anything. A third client that had connected before the target wrote after the source had left, and the target then wrote too.

| Outdate a client that has made no access when | Verdict |
|---|---|
| a later client writes | The first rule. It misses that case. |
| any client begins to write after its open | Stops an idle machine that is migrated twice and first writes during the second migration. |
| a client begins to write after an owner that this one has overlapped with | Chosen. It costs one counter. Spin needs 11 records to show the case, and the first bounds had 9. |

If the volume had no owner when the target connected, a third writer that connected earlier cannot be told from its source.

## Counting the 30 s

The count first lived in the replica, where it outlasted a chain change but not a change of the head. Five of 20,000 seeds missed 35 s after the loss of a
host; in the one that was traced, the head had moved meanwhile. The waiting gateway now echoes the count, which serves any new head and
needs no state outside an epoch. An echo may be old, so a head takes at most 28 s from it.

## What Spin found

`spec/ownership.pml` was written before the code. It finds 20 seeded mistakes, among them the rule of 0.2.1 (`LAST_CLIENT_WINS`,
`OWNER_IS_DISPLACED`) and the cause of the simulator's seeds 7300004992 and 7300364510 (`CLOSED_CLIENT_IS_RENEWED`). It found two
holes in the rules as first written:

1. A write is applied and its reply is lost, another client writes, and a handover returns the volume. The table has forgotten the
   first client's requests, so the resent write takes effect twice. A gateway now binds a handover only while no sent write is unanswered.
2. An owner's write is voided, its client exits, and the answer to the `ACQUIRE` that it had already sent arrives. Resending the write then
   outdates the successor. It needs three clients and 48 steps. An ended client now uses no such answer.

A wrong guess was that the gateway must also check the client between a timely answer and the first write. Once the second hole was closed,
that seeded mistake was no longer found: the successor's `ACCESS` waits for any acquisition that has committed.

Three clients with three writes, a delayed request and a restart exceed 12 GB: 68 million states showed no violation. The search is complete with two writes.

## Limits

- Rollback evidence is the position of a client's own replies. A client that has only *read* another's discarded write has none, so it is
  stopped only by the recorded loss. Closing that would take a commit index in every read reply, for the case of a rollback that loses
  acknowledged writes unnoticed, which is already a broken assumption.
- A migration target owns nothing until it writes, and migrating an outdated machine revives it. NBD cannot tell either from a new start.

## The simulator

The oracle sees only what guests see, so each event is an interval, and a client can be neither provably outdated nor provably alone.
Seeds 7300072328 and 7300218180 of 0.2.1 came from a connection time that the simulator had left at 0. No such time exists any more.

It found that two attaches in one outage of the chain collapse into the later one, which changes nothing if the owner is on its gateway, while both
commands reported success. The earlier command now fails.

Three scripted tests changed their result with the new timing. With 20 other seeds each, they also failed before the change:

| Test | Failures of 20 before | Cause |
|---|---|---|
| `SecondRebuildKeepsTheChangesSinceTheFirst` | 15 | Any commit before the store's loss used up the monitor's allowance for an outdated record. |
| `ExpectedFailureReadWaitsUntilAServerFitsTheUncommittedWrite` | 8 | Its idle second raced with the release of idle credit. |
| `LongWaitForTheLinksCausesNoChainChange` | 7 | A real fault. Probes are repeated each second, so on a link with a round trip of 8 s the answer to an earlier probe ended each later one, and the measured round trip was 1 s. Adding the echoed round trip to the silence timeout left 3 of 60 failures, by a verdict of slowness. Using it in the measurement itself left 0 of 100. |
