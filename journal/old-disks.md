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

What remains: if two members run on old disks and the third is blank or removed, nothing in the zone shows the later writes,
unless the leader has seen them.

## Tests

Spin finds the two old rules as `MISSING_MEMBER_IS_NOT_AWAITED` and `LAST_REMAINING_WITNESS_SUFFICES`, with two disk faults.
`tests/regression/replication/test_old_disks.py` has the tester's cases, and `sim/cluster/rollback_test.cc` scripts them.
