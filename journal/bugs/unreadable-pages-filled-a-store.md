# The repair of unreadable map pages filled a store for good

**Found by** an independent tester of the core (a model).

**How it showed.** With bad sectors under 30% of its map pages, a store went from 84% to over 100% full. The repair never ended, and
guests got ENOSPC. Version 0.2.0 passes.

**Cause.** Since `76c5a71` an unreadable page is kept. Its blocks cannot be told from those of the dropped pages, so no sweep frees
anything until the last such page is repaired, which needed that space.

**Fix.** The blocks of a dropped page become [space for its repair](repair-used-the-reserve.md) only after the sweep; the first
version of that rule wrongly assumed that the drop frees them. The repair therefore stops at the reserve. It goes beyond it, by at
most two pages' blocks, and only while all damaged pages of the store map no more than that. When each replica had that
allowance, an independent tester of the core (a model) saw a repair take a server from 90% to 102%, and guests got ENOSPC. Counting
only the unreplaced blocks (`51053b7`) was not a bound, because the sweep finds the pages one at a time. A partly
repaired page that became readable also took away the space of other pages.

**Failed attempts.** Four commits let a repair without space give up an unreadable page, so that the sweep could run. All are undone.

| Commit | Condition | How it lost data |
|---|---|---|
| `81ef7eb` | A source that covered the page's writes had supplied one block | Transient read errors on one server at a time: coverage says that the source has seen the writes, not that it can read them |
| `87ab796` | It had supplied every block | The only source was destroyed before the blocks were copied again. One run in six also left an unreadable block, which was never explained |
| `704e57c` | And two other copies were reachable | Two servers gave up the same pages, and the third disk was lost |
| `67e21a8` | And those had no known damage | Damage to the other copies between the decision and the second copy, shown in the simulator |

Independent testers (models) found the first three, and code review the last. Each condition describes other servers at an earlier
time, while the blocks are freed before their replacements exist. No such condition can be sufficient. A page is now dropped only
when its checksum is wrong or newer entries on the same disk cover all of it.

A further tester showed two more faults of `67e21a8` on real processes: a scrub's grant kept the permission for a second after
another server had reported damage, and a restart after pages were given up cost the third copy.

**A regression of the revert.** An independent tester of the change (a model) overwrote volumes on a server with lasting bad sectors.
Each overwrite above an unreadable page kept its old block, so the server went from 95% to 103%, the overwrites hung, and undamaged
volumes got ENOSPC. A replica with such a page now takes no more records once the store is over 99% full and holds over two pages'
blocks twice. It leaves its chain at the next write, and is deleted under the usual rule, beside two full members.

| Threshold | That tester's zone, 4,000 overwrites | A second tester's, where the replica cannot leave (a stopped member, or two damaged ones) |
|---|---|---|
| None | Hangs at 103% | Waits only at 103% |
| 95% (`b2dbc3e`) | No wait; three copies about 10 s after the last write | Writes wait from 95.4%, and 5 s of read errors cost 20 of 21 volumes a copy |
| 99% | No wait over 0.5 s; 13 of 41 volumes stay at two copies, with the server at 95.7% | Writes wait from 99%; 1 of 21 volumes stays at two copies |

One run each on real processes. The higher threshold was chosen because a wait is worse than a missing third copy. Not tried: a
request to leave that only the leader grants, to one member at a time, while the replica continues to take writes.

Failing the whole store was rejected: it would fail again after each start, and hide the replicas that are a volume's last.

**What remains.** If the unreadable pages of a server map more blocks than it has free above the reserve, those of idle volumes stay
unrepaired, and guests read them from the other members. Draining the server copies before it deletes, and so is safe.

**Moving the damaged replicas first** was considered, and would gain nothing. The repair ends once the free space above the reserve covers
the unreadable pages' blocks. A moved block either frees space or needs no repair, so every replica closes that deficit by its size.
The rebalancer and the space relief already move replicas off a server above 92%. In `ReplicasMoveAwayUntilTheUnreadablePagesCanBeRepaired`,
six servers at 70% heal by themselves after all pages of one have failed. What remains is a zone whose other servers cannot take the
deficit, and there every remaining option deletes a copy before its replacement exists.

The same tester saw a new copy of 5.98 MiB refused on a server with 7 MiB above the reserve. That is the documented floor: a new copy must
leave 8% free, and those servers of 127 MiB were 89.5% full.

**Tests.** `RepairSpaceTest` in `src/store/read_error_test.cc`, and `sim/cluster/unreadable_page_test.cc`, whose
`RepairFreesNoBlockThatItHasNotReplaced` fails at `67e21a8`.
