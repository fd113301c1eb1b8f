# The status reported a missed heal deadline only afterwards

**Found by** a drill of the full zone with one overloaded machine, at `328c96a`: 134 s against a deadline of 47 s.

**Cause.** The deadline assumes that machines deliver their budgets. Nothing compared it with the actual progress, and a
missed deadline named no cause.

**Fix.** After the hold-downs, the scheduler samples the remaining volumes and bytes every 10 s. If neither rate would meet
the deadline, the status has the problem `recovery_slow`. It gives both rates, the server with the most unfinished replicas,
and what one of that server's volumes waits for. Either rate suffices, because a large copy completes no volume for long,
and a rejoin may copy no byte. The deadline itself does not move.

**Still open.** An overloaded machine still misses the deadline: `SlowChainChangesMissTheHealDeadline` and
`KnownIssueSlowDisksMissTheHealDeadline`.

**Tests.** `HealProgressTest.*` and `SlowSourceTest.StatusReportsTheSlowCopyBeforeTheDeadline`.
