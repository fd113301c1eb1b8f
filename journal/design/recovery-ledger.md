# One ledger for the space that recovery takes

## Problem

An independent tester (a model) removed one of four servers in a zone that was 85% full, and stopped a second one while the new copies
ran. The guests only overwrote. The remaining servers reached 100.8 and 100.5%, and nine healthy volumes got `ENOSPC`.

Recovery stored blocks in four ways, each with its own limit:

| Writer | Limit in 0.2.1 |
|---|---|
| Backfill | 95%, with a reservation that bound only other backfills |
| A guest, on a temporary member | 95%, ignoring those reservations |
| A guest, on a new copy or a rejoined replica | None but the tenants' own, although an overwrite of a block that has yet to be copied allocates it |
| A chain change, on a replica that had prepared any epoch before | The whole disk |

So temporary members took the space that a copy had reserved, and overwrites then completed the copy inside the reserve.

## Options

These were compared by counterexample. The difficulty is that credit is granted before anyone knows which blocks it will store.

| Option | Verdict |
|---|---|
| Only let temporary members respect reservations | A reservation lasts as long as its grant. A copy that waits for one, or is paused, has none, and tenants ignore it |
| Limit every partial member to the reserve | A replica that has missed only overwrites could no longer catch up on a server that is 97% full |
| Limit the replicas that lack the first write | A rejoined replica may lack just as many new blocks |
| A flag "this backfill allocates" | A replica that lacks one block, on a server with 20 to spare, could take no 256 KiB write. It would leave and rejoin for ever |
| The head sends its used blocks with each record | A busy store overcounts by the blocks that it has just overwritten, and the message has no spare field for 0.2.1 |
| Reserve from the moment of joining | A third copy that waits for its turn would keep space from a second one |
| Each replica has an account of the blocks that it lacks | Chosen |

## The account

The leader names in `Prepare` what each member must allocate to become full, which is the figure by which it admitted that member. A
temporary member lacks infinitely many. The replica's growth is deducted, whoever caused it, and so only growth beyond that figure is
the tenant's. Which blocks come first makes no difference to the total.

- An account *claims* the larger of its reservation and the part of its unused credit that could store missing blocks.
- While all missing blocks fit below 95%, beside the claims of the others, the replica gets ordinary credit.
- Otherwise every writer is limited to that headroom. The member reports that it is out of space, and the leader drops it.
- If tenants have taken reserved space, the reservations share what is left. Strict subtraction would stop all of them.

Growth is measured against the highest size so far. Adding each increase would drain the account with the overcount of overwrites.

## Result

The tester's script now stays at or below 95.1% without an error. The new kind of seed (`catena_sim --reserve`) found a server inside
its reserve in 7 of 300 seeds before the change, and in none after it.

The first version of that workload found nothing in 150 seeds. Its volumes were too large for a new copy to fit, and it overwrote the
copies before temporary members had filled their servers.

## Cost

- A write on a temporary member can now wait while a slow copy holds the last space. Had the copy finished, it would wait too.
- If tenants fill a server to 95% during a config outage, a chain with an unfinished copy there stalls until the outage ends. That chain
  used to go on inside the reserve. Promise 4 is given priority over I7 here.
- A chain change can no longer store uncommitted records on a former temporary member inside the reserve, so such a volume waits.
- Under a leader of 0.2.1, an account is filled only by a grant.

## Open: one block inside the reserve

On `1eed15b4`, `catena_sim --reserve` fails for seeds 900272 and 900442, with 476 of 500 blocks used where 475 are allowed. About 4,000 other
seeds of that kind passed on that commit and the ones before it. In both, the server grew by 12 blocks at once, while guests overwrote
replicas that were being copied. The likely cause, which was not confirmed: a busy replica's size includes the blocks that it has just
overwritten, so the peak deducts those from the account once, and the last missing blocks pass for the tenant's. An exact count of the blocks
that each commit allocates would end that. The check was left as strict as it was, and there is no scripted test yet.

**Why the simulator missed it.** It checked the reserve only for backfill, and its full disks were filled by guests' new blocks, which
hide what recovery adds.

**Tests.** `OverwrittenCopyTest`, `TemporaryMemberLeavesTheSpaceThatACopyHasReserved`, `test_space_reserve.py`, and the mutation
`overwrites_of_a_copy_use_the_reserve`.
