# Open: where recovery still misses a promise

| Bug | Found by | Why it stays | Test |
|---|---|---|---|
| A replica that has missed new blocks stays behind on a server with under 5% free | The simulator | Any copy of those blocks would lower the free space, so the third copy and the reserve exclude each other. A catch-up that only overwrites works, also under load | `test_catch_up_floor.py` |
| With one copy and every other server at the reserve, reads wait behind an uncommitted write | The simulator | The write may have been acknowledged, so it cannot be dropped, and a new member can store it only in its reserve | `sim/cluster/space_reserve_test.cc` |
| A volume that outgrows the budget gets ENOSPC beside free space | Code review | A faster move would exceed the budget | `src/recovery/simulation/known_issues_test.cc` |
| Hundreds of undetected bad blocks on both sources miss the heal deadline | An independent tester of the core (a model) | Each ends a grant. Copying them as lost would call a copy of an unreadable disk full ([lost-blocks.md](lost-blocks.md)). No fix was tried | `sim/cluster/known_issues_test.cc` |
| On full servers, stalled volumes block the large overwrites of healthy chains | An independent tester of the core (a model) | Their uncommitted blocks fill the withheld space, and no server can foresee which chain will stall. They may be acknowledged, so they cannot be dropped, and the smallest store withholds only four of the largest writes. A window that shrinks with the replica count would only move the limit. No fix was built | `sim/cluster/known_issues_test.cc` |

## Leads that were only read

- `empty_server` and `restore_spread` can move a replica away and back. The second cannot use a server that is being emptied, and
  after three moves a volume moves once in ten minutes. Each move keeps three copies.
- An interrupted repair backs off although it made progress, by at most 8 s.
