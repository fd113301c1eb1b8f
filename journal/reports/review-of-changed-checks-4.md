# Fourth review of changed checks

A reviewer who wrote none of these changes (a model) read every change to tests, simulator checks, the audit, Spin models and docs/
from `f81a96cb` to `0c140bbf`. Nothing was compiled, and no test ran against the fixed program. [The third review](review-of-changed-checks-3.md) has the earlier changes.

## Verdicts

No drill check or mutation changed, and each mutation still matches its code once.

| Change | Verdict |
|---|---|
| Removed `open_bug` markers, and new cases and assertions in existing tests | Stricter |
| `test_parent_deletion_stalls_clones.py` requires the leader's reply | Stricter |
| `PlannerTest` requires the grant for an unrecorded replica at the gap limit | Stricter. It asserted the bug |
| `deletion.pml`, and the held flush in `ownership.pml` | Stricter: they gain transitions and one mistake each |
| The audit's lasting readers have their own process | Stricter: they now stay connected on both gateways |
| The audit expects format 4, and chooses its lone member again if that has no chain | As strict. The first was outdated, and the second ended in an `IndexError` |
| `freshness.pml` resets the slots after the last restart | As strict: only a restart reads what it resets |
| The fixed migration of a second start has a passing test, and the case without an owner takes over the expected failure | As strict. The owner writes during the migration, because that now waits |
| `AbandonedReplicaTest` as a fixture, and new arguments in two setups | As strict |

## What is looser

| Check | What it no longer finds | Does it hide a fault? |
|---|---|---|
| The case `voided` of `test_owner_disconnects_after_gateway_restart.py` passes, but waits 5 s first, and skips a failure that took over 2.5 s or met a new epoch | A refusal after a prompt reconnect, and a regression that also delays the write or changes the chain | It can: such a regression would be a skip. Without the fix the case still fails, and `ClientSessionTest` checks the rule in virtual time |
| A refused deletion may take effect if a command with an unknown outcome could remove that snapshot | A wrong refusal of such a snapshot, for the rest of the seed | None known. The log does not say which command removed it. A scripted test has the case |
| A possible loss is accepted on a server whose last Prepare was never activated, if its source was given up since | A false report on such a server | None known. The condition comes from messages, and a scripted test shows a true report |
| The space oracle deducts one block for each other volume's member that lacks blocks | A write that waits although those blocks are free | No: a scripted test shows that the member uses the block |
| The simulated operator confirms an unstamped witness in the reserve phase, below format 3 | A needless wait beside a removed member in format 2 | None known. It is the documented wait. No scripted test |
| It also confirms the peer of a member that has found its last writes damaged | A needless wait of a chain of two, in any format | None known. Like the older condition, it trusts the leader's reason and does not check that the peer lacks a stamp. No scripted test |
| The monitor of `ownership.pml` forgets an overlap that a rollback has discarded | A handover that outlasts its own discarded write | No: the same run without that write was always accepted |
| The HTTP test without file descriptors is skipped under the sanitizers | A memory error on that path | None known. The normal build runs it |

## Promises

No command or setting was added. Fixes added the program `catena-unmount-nvme` with its unit, and the directory `removed/` of a deployment. The five promises are unchanged.

| Page | Change |
|---|---|
| nbd.md | **A cost of a fix:** a reader that has opened a volume for writing can wait 60 s in a flush and get `EPERM`. That flush succeeded before. It is a known issue |
| rebuild.md | A rebuild undoes a confirmed change of the limits that no server has received. That is an open bug, but is written as a limit, with no known issue or test |
| nbd.md | "One tenant never delays another" now speaks only of memory, and `ENOSPC` has two more causes. The product did not change, and the delay is a known issue |
| guarantees.md, cli.md | "A command that only reads still returns within 2 s" is gone, and `snapshot list` may wait 8 s. Promise 4 keeps the 2 s, and the wait is a known issue |
| performance.md | The targets are now those of drills.md: 20 s instead of 15 s for the last copy, and 0.5 s instead of 1 s for the stall. Both are still missed. The table has 150,000 writes/s, and says so. The peak's p99 of 50 s through a cut is left only in the journal |

## New tests

None is without an assertion. On the program and the Cinder driver of `f81a96cb`, 32 new or formerly expected-to-fail cases were seen to fail.

| Not shown to fail | Why |
|---|---|
| `test_increment_fails_on_unchanged_lost_block.py`, `test_flush_fails_once_a_read_on_the_other_gateway_is_outdated`, `test_readmitted_server_keeps_its_id_while_the_config_service_is_down` | They pass on `f81a96cb`, so they guard against a wrong fix |
| `test_host_shutdown.py`, `test_migration_beside_a_dead_owner.py`, the heal deadline's test, the TCP cases, and most controls and expected failures | Not run |
| The C++ tests | Only read. Those of fixes assert what the fix changes. `ReversionRaceTest` and those named `KnownIssue` belong to no fix |

These depend on timing:

- `test_second_start_cannot_migrate.py` requires that a flush is held. The head passes it once the owner's gateway has been silent for 2 s, so a starved gateway fails the test.
- `test_migration_beside_a_dead_owner.py` judges a downtime against 15 s.
- The strict expected failure in `test_forced_rebuild_after_disk_loss.py` passes, and so fails the run, if its read gets no answer in time.
- `test_lost_parent_stays_reported` saves the stores after a fixed 1 s with the default `failure_timeout`. Its sibling waits for the stamps, and allows 5 s.
- `test_concurrent_clones_exceed_volume_limit.py`, `test_unheard_tail_stalls_writes.py`, `test_skip_under_load_preserves_replica.py` and the deletion beside a late reader reach their triggers by fixed delays, and pass if they miss them. All four failed without their fixes at a load average of about 50.
