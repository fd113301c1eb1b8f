# Old disks that discarded acknowledged writes

**Found by** a review of the documented caveats. An independent tester of replication (a model) showed both cases on real
processes.

**How it showed.**

- Two members returned on old copies of their disks while the third was down or paused. The volume served the old data, and
  the third, current replica was emptied when it came back. `status` was OK.
- One member returned on an old disk, and its peers were blank, removed, or could not read their stores for one start. The
  volume continued from it at once. Peers whose stores were intact were then emptied.

## Cause

The witness check assumed at most one old disk in a chain, and took the lack of a better witness for proof that none exists.
A store that failed to open counted as lost.

## Fix

| Witnesses | Before | Now |
|---|---|---|
| One has not restarted | Proceeds | Proceeds |
| Two have restarted; the third member is down, paused or has a failed disk | Proceeds | Waits for it, or for `server remove` |
| Two have restarted; the third is blank, visibly old or removed | Proceeds | Proceeds, so a power loss with one replaced disk needs no operator |
| One has restarted; the others are blank, visibly old or removed | Proceeds | Waits for an original disk, or for `volume confirm` |
| All have restarted, and the leader has seen a higher commit index | Proceeds | Waits for `volume confirm` |

A member that leaves the chain is now the source if its log is the longest and the others have restarted.

Accepting a lone witness that is not below the leader's last known index was rejected: members report that index only now and
then, and a new leader has none, so it can prove a disk old but never current.

[two-old-disks.md](two-old-disks.md) covers two old disks beside a blank or removed member. If its disk returns, `volume show` reports the loss.

## A regression of this fix

An independent tester of the change (a model) found that an idle volume with one dead member became unavailable after a
rolling restart of the other two, while `status` called it safe. An idle chain waited for its absent member without any
change, so the first restarted member never joined a new epoch, and the second restart removed the last running witness.

The scheduler now changes such a chain as soon as a restarted member is back beside a running one. That costs one more chain
change and no copy. If all have restarted anyway, `status` names the wait before the first request does.
`RollbackTest.IdleChainWithADeadMemberSurvivesARollingRestart` and `IdleVolumeNamesTheMemberThatItWaitsFor` show both.

## Cost

Real processes on one loaded machine: 9 servers, and 60 volumes with one waiting write each. Three runs of
each release:

| Fault | 0.2.0 | Now |
|---|---|---|
| All servers crash, and one stays down: volumes that stall | 0, 0, 0 | 20, 20, 20, which are all of that server's |
| Four crash, and one of them stays down: volumes that stall | 0, 0, 0 | 0, 20, 20, depending on whether a whole chain crashed |
| From `server remove` until those writes complete | | 0.1 to 0.2 s |
| All crash, and one starts every 2 s: median stall | 11.8, 11.8, 11.8 s | 11.8, 11.9, 16.0 s |
| The same: longest stall | 15.2 s | 17.4 s |

A volume now waits for the last of its members instead of the second. By calculation, in a zone of 900 servers and 60,000
volumes, a server that stays down stalls about 39 volumes after 400 restarts, and 200 after a power loss of the zone.

## Tests

Spin finds the two old rules as `MISSING_MEMBER_IS_NOT_AWAITED` and `LAST_REMAINING_WITNESS_SUFFICES`, with two disk faults.
`tests/system/replication/test_old_disks.py` has the tester's cases, and `sim/cluster/rollback_test.cc` scripts them.
