# Third review of changed checks

A reviewer who wrote none of these changes (a model) read every change to tests, simulator checks, drill checks, mutations and Spin models
from `7f964964` to `3481bf25`, and to docs/ from `0a4040bb`. Nothing was built or run. [The second review](review-of-changed-checks-2.md) has the earlier changes.

## Verdicts

| Change | Verdict |
|---|---|
| Simulated guests must find their volume; seeds also start in format 3, and run deferrable timers early | Stricter |
| `deletion.pml`, `freshness.pml`, `exclusion.pml` | Stricter: they gain transitions and mistakes, and lose no assertion |
| Removed `open_bug` markers, `OldDeletionTest`, `ReversionTest`, and new cases for ownership, revocations and the rolling upgrade | Stricter, except for the two timeouts below |
| The expected failure for an etcd leader with a wrong MTU is strict, and has five rounds | Stricter |
| A real migration replaces the expected failure that migrated nothing | Stricter. What remains has its own expected failure |
| Two tests disconnect before they use a second gateway, and one waits for a closed connection instead of an empty index | As strict. They relied on the fixed bug |
| The simulator hangs the whole disk of an empty volume, and accepts a creation's wait if fewer than three servers have space | As strict: both conditions come from the model or the stores, not from the leader |
| Three mutations follow the code, and one moves with the guard of a flattening's reserve | As strict |
| The flow simulation withdraws delete orders, and "Three copies after" leaves out moves | As strict: the leader does the first, and a moving volume has three copies |
| Known issues of the heal deadline read `withdrawn_heal_deadline` | As strict. Two still assert the miss, and the drill and the audit still hold a heal to its first deadline |

## What was looser at `3481bf25`

| Check | What it no longer finds | Does it hide a fault? |
|---|---|---|
| `test_maintenance_misses_no_deadline`, itself unchanged | Anything: it looks for "MISSED", but every deadline is now withdrawn 1 s before it is reached | It hides that the status and the dashboard can no longer say that a deadline was missed |
| The test of an etcd member with a later Raft term allows twice 60 s and retries, instead of 15 s and one attempt | An outage of all changes for up to 2 minutes | The fix takes 6 s or more for each attempt. Without it, the test still fails |
| The simulator extends its limit for 1,000 operations by each round of 60 s with a success and a refusal | Very slow progress beside a refused client: the extension has no cap, and the refusal need not follow a hold | None known. Each round must still end within 300 s |
| The drill's `copied_bytes` is not applicable after an election | Needless copies in such a run | None known. The count of missed blocks is wrong then, and was not repaired |
| `ownership.pml` takes no client for the target of a silent owner until that owner flushes | A source that migrates without a flush that reaches the chain | None known. It follows the changed rule, and has two mistakes for it |
| `SurvivorGetsItsMissingRecordsWithoutARequest` is removed with its optimization | The stall of 400 ms for which that was removed has no test | None known |
| `test_two_blank_starts_outdate_original.py` allows 30 s instead of 10 s | A slow opening after the rebuild | No: with the bug, the volume waits for the operator |

`GrayFaultTest` with `short-pauses` failed when an unrelated message grew by 3 bytes. That message was changed back, and the detector was then fixed,
but [1 of 48 seeds still fails](../bugs/short-pauses-taken-for-one.md). The test's seed does not show it.

## Promises

No command or setting was added. The API gained `withdrawn_heal_deadline` and the problem `parent_lost`, both for fixes.

| Page | Change |
|---|---|
| recovery.md | "So it can be missed" became a withdrawal. Slow heals are [not fixed](../bugs/heal-deadline-that-cannot-be-met.md), and still break guarantee 5 |
| guarantees.md | It says that an outdated machine cannot be migrated, without the exceptions: NVMe exports, unidentified connections and a head of 0.3.0 |
| guarantees.md, security.md, recovery.md | Three open bugs appear as limits: the migration of a second start, the NVMe port of a stopped gateway, and a server whose round trip exceeds 3 s. Each has a test, and belongs among the known issues |
| live-migration.md, api.md, recovery.md | Costs of fixes: an idle flush and a migration wait for the chain, only the admin token reads the status without etcd, and moves off a full server wait for catch-ups |

## New tests

None is without an assertion. These have a weakness:

- `test_export_across_format_gate.py` needs a restart and the change of format within an export of 8 s, which a starved machine may miss.
- `test_config_outage_during_parent_deletion.py` and `test_revoked_client_takes_ownership.py` reach their triggers by fixed delays of 1.5 s and 0.5 s, and pass if they miss them.
- `test_status_reports_waiting_client` accepts any problem, not only `guest_stall`.
- `test_parent_deletion_stalls_clones.py` now checks the exit status, but accepts 1, which an unreachable leader also gives.

## Afterwards

A missed deadline is displayed again, the simulator's allowance for holds has a cap, and the test of a divergent etcd leader has one deadline of 60 s.
Another reader (a model) found the salvage test's new wait as strict, and accepted the simulator test that replaces the expected failure of the faulty last resort, although any other wait of 2.5 s would satisfy it too.
Nobody has reviewed the 64 slots of `OnlyServerOfOneOfThreeRacksIsNotDrained`, which keep a new and true warning out of its count of problems.
