# Results of the checks that `make test` does not run

A result holds for the commit that it names.

| Run | Commit | Result |
|---|---|---|
| Seeds 11,080,001 to 11,150,000; a million take about 20 core-hours | `f965271` | Seed 11,109,275 fails: a read gets `EIO` for a block that is unreadable on every member. The check probably [counts an outdated copy](../bugs/unexpected-eio-beside-an-outdated-copy.md) as intact |
| 34 mutations, with up to 20,000 seeds | `39707b4` | 33 caught, the last by seed 5,386. `lag_without_comparison` was missed while it removed only one of the two comparisons |
| That mutation in its present form, and `delete_order_ignores_damage` | `bbe545e` | Both caught, by seeds 187 and 173 |

`spec/check.py --full` found no violation at commit `4c0fc1b`, with up to 28 million states.

`make test-asan` last ran on commit
`39707b4` and had no report; one test exceeded its limit of memory. The audit's `pace_rejoins` had no report on that program either. `make test-tsan` last ran on
`80f0322`, without the store's unit tests, and had no report; two cases exceeded their limit of memory, and
one test failed by a [bug that is fixed since](../bugs/commits-during-a-checkpoint.md).
