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

**What remains.** If the unreadable pages of a server map more blocks than it has free above the reserve, the rest stays
unrepaired, and guests read it from the other members. Overwrites of those ranges free nothing until the last such page is replaced.
Draining the server copies before it deletes, and so is safe.

**Tests.** `RepairSpaceTest` in `src/store/read_error_test.cc`, and `sim/cluster/unreadable_page_test.cc`, whose
`RepairFreesNoBlockThatItHasNotReplaced` fails at `67e21a8`.
