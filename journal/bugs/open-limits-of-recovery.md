# Open: where recovery still misses a promise

| Bug | Found by | Why it stays | Test |
|---|---|---|---|
| A replica that has missed new blocks stays behind on a server with under 5% free | The simulator | Any copy of those blocks would lower the free space, so the third copy and the reserve exclude each other. A catch-up that only overwrites works, also under load | `test_catch_up_floor.py` |
| With one copy and every other server at the reserve, reads wait behind an uncommitted write | The simulator | The write may have been acknowledged, so it cannot be dropped, and a new member can store it only in its reserve ([attempts](reads-at-the-reserve.md)) | `sim/cluster/space_reserve_test.cc` |
| A volume that outgrows the budget gets ENOSPC beside free space | Code review | A faster move would exceed the budget | `src/recovery/simulation/known_issues_test.cc` |
| Hundreds of undetected bad blocks on both sources miss the heal deadline | An independent tester of the core (a model) | Each ends a grant. Copying them as lost would call a copy of an unreadable disk full ([lost-blocks.md](../design/lost-blocks.md)). No fix was tried | `sim/cluster/known_issues_test.cc` |
| A zone or rack budget under 16 KiB/s for each server can be exceeded | Code review | Every server may send one block for a waiting guest in the same second. Making it wait for a grant would stall reads in a pause or a config outage, and hold those of a lost block for ever. Refusing such a budget would not cover a zone that grows, and would reject settings that 0.2.0 has stored | `src/recovery/planner_test.cc` |
| Under a leader of 0.2.0, repairs for a guest run at one block a second | Code review | That leader withholds nothing from its grants and tells no server its budget, so any higher rate would be a guess. Its grants still repair the reported blocks | `src/storage/storage_server_test.cc` |

## Why no safe fix was found

These are arguments from the code. No fix was built.

- **Two copies above 95% full.** The brief promises both three copies and that recovery never uses the reserve. Each missed new block needs a block of the reserve, so one of them must yield.
  Refusing guests' new blocks from 95% on would not help, because the two remaining servers can be emptier than the one that is away.
- **A budget below one block a second for each server.** It holds in every second only if the servers take turns. Without a leader that needs clocks that agree within a fraction of a second,
  which nothing else assumes, and a guest's read would wait for a whole round.
- **A damaged former copy.** It counts as no copy, serves no read, and is repaired after it rejoins. An earlier repair would come from a member whose snapshot table may be newer,
  which [the server refuses](snapshots-after-a-rollback.md#the-damaged-former-copy), so it needs a weaker safety rule for the sake of a replica that is about to rejoin or be deleted.

## Leads that were only read

- `empty_server` and `restore_spread` can move a replica away and back. The second cannot use a server that is being emptied, and
  after three moves a volume moves once in ten minutes. Each move keeps three copies.
- An interrupted repair backs off although it made progress, by at most 8 s.
