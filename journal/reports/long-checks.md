# Results of the checks that `make test` does not run

A result holds for the commit that it names. No single commit has had all of them. A million seeds now take about 60 core-hours, and have not been run.

## For 0.4.0

| Run | Commit | Result |
|---|---|---|
| `spec/check.py --full` | `f81a96cb` | 23 of 25 searches complete with no violation, with up to 28 million states, and all 89 seeded mistakes found. One failed by [an error of the model's monitor](../bugs/ownership-monitor-survived-a-rollback.md), and one [exceeded its memory](../bugs/freshness-search-exceeded-its-memory.md) |
| Its searches of the models that have changed since: ownership, freshness and deletion | `c2321142` | All 7 complete with no violation, including those two, with up to 32 million states. So are these models' 7 default searches, and all their 45 seeded mistakes are found. The models of the other 18 searches are unchanged |
| One search of the ownership model beyond those bounds, without client exits | `c2321142` | **A violation**, which needs old disks in the window: [a rollback discards the flush of a migration](../bugs/ownership-monitor-survived-a-rollback.md#beyond-the-bounds-of---full). The same bounds without a rollback have none |
| Seeds 41,000,001 to 41,100,000, and 82,000 others on commits soon after | `f81a96cb` | 10 failed: four by the product and six by the checks. All are fixed |
| Seeds 61,000,001 to 61,240,000 | `7c1e1691` | **13 failed.** Four show [an open loss](../bugs/merging-page-damage-outdates-an-intact-replica.md), one an open stall, and three an eviction under overload, of which the last was not traced. One is fixed by `94023030`. Four are, or most likely are, faults of the checks |
| The 67 mutations for random seeds, with up to 20,000 | `76c88ed9` | 65 caught. `deletion_trusts_last_report` was missed, probably because a deletion's closure checks again; a scripted test catches it, so it moved to that suite. **`delete_order_ignores_damage` is unproven:** only a timeout of seed 19,594 counted for it |
| The 27 mutations of the store, and the 10 for scripted tests | `76c88ed9` | All caught |
| AddressSanitizer and UndefinedBehaviorSanitizer | `7c1e1691` | No report in the unit tests, the scripted simulations, and the first 290 of 321 system tests. Three of those failed, for reasons that had not been read when this was written. The random seeds were unfinished |
| ThreadSanitizer | `7c1e1691` | One [race in the drill](../bugs/race-in-the-callers-name.md), which is fixed. Two system tests exceeded their limit of memory, and one had [a race of its own](../bugs/races-in-tests.md). The store's unit tests were unfinished |
| The audit's suite, without its timed checks, upgrading from 0.3.0 | `e22fbdf2` | 25 of 26 jobs pass. The rolling upgrade [expected the wrong format](../bugs/audit-scenarios-outside-ci.md); corrected, it passes on `c90b7b38` from 0.2.1 and from 0.3.0 |
| The testers' scripts for the bugs of 0.3.0 | `7c1e1691` | 261 cases pass, and none fails an assertion. Seven fail in their setup, because of intended changes: five as [reviewed](review-of-changed-checks.md), and two whose forked reader is now the writer's client. Those two passed with a separate reader on an earlier commit |
| [An independent check](independent-check-of-0.4.0.md) of the five promises | `94023030` | Passes |

After `7c1e1691`, the product changed only by `94023030` and by that race's fix.

## For 0.3.0

After `0e96ade0`, the product changed only by the timeout of a starved host in a mass verdict.

| Run | Commit | Result |
|---|---|---|
| The simulator's 62 mutations, with up to 20,000 seeds | `0e96ade0` | 56 caught when this was written, and 5 unfinished. **`exclusion_is_not_awaited` was missed.** `new_leader_resumes_proposal` had stopped compiling, which `--match-only` cannot see; it was repaired and caught |
| The store's 27 mutations | `0e96ade0` | All caught |
| `spec/check.py --full` | `0e96ade0` | No violation in the 21 of 22 searches that had ended, with up to 28 million states, and every seeded mistake found. The last was unfinished |
| ThreadSanitizer | `0e96ade0` | No report in 25 of the 26 unit test programs. The store's, and the system tests after it, were unfinished |
| AddressSanitizer and UndefinedBehaviorSanitizer | `722d3f77` | No report in the unit tests, the scripted simulations, and 68 system tests of NVMe, snapshots and tenants. The random seeds were stopped |

On a machine that also compiles, the store's unit tests take 18 minutes under AddressSanitizer, and over 30 under ThreadSanitizer. Start the sanitizers first.

## Earlier

| Run | Commit | Result |
|---|---|---|
| Seeds 11,080,001 to 11,150,000 | `f965271` | Seed 11,109,275 fails: a read gets `EIO` for a block that is unreadable on every member. The check probably [counts an outdated copy](../bugs/unexpected-eio-beside-an-outdated-copy.md) as intact |
| 34 mutations, with up to 20,000 seeds | `39707b4` | 33 caught, the last by seed 5,386. `lag_without_comparison` was missed while it removed only one of the two comparisons |
| That mutation in its present form, and `delete_order_ignores_damage` | `bbe545e` | Both caught, by seeds 187 and 173 |

`spec/check.py --full` found no violation at commit `4c0fc1b`, with up to 28 million states.

`make test-asan` ran on commit
`39707b4` and had no report; one test exceeded its limit of memory. The audit's `pace_rejoins` had no report on that program either. `make test-tsan` ran on
`80f0322`, without the store's unit tests, and had no report; two cases exceeded their limit of memory, and
one test failed by a [bug that is fixed since](../bugs/commits-during-a-checkpoint.md).
