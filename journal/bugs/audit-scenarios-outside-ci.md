# Faults of the audit itself

| Found by | How it showed | Cause | Fix |
|---|---|---|---|
| CI | `run_lone_old_disk` raised `IndexError` | Its member had no chain left after the pause in which its disk is copied, probably because rebalancing had moved its volumes | It chooses and copies again |
| An independent tester of recent fixes (a model) | The snapshot scenarios, which CI does not run, got `EPERM` within seconds | A process is now one client on all gateways of its host. The audit keeps readers connected through reverts, which outdated its own writers | The readers run in another process |
| A run of the whole suite | The rolling upgrade from 0.3.0 reported an early change of format, and then none | It still expected format 3 | It expects 4 |

The tester proposed closing those readers. That would drop the check of a gateway's stale state after a revert. In their own process they now stay connected on both gateways, where before they did on one.
