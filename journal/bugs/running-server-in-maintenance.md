# A write waited without limit beside a running server in maintenance

**Found by** an independent tester of recovery (a model).

**How it showed.** In a zone of four servers, two members crashed while the spare one still had `server maintenance on`. The guest's write never ended.
After a disk replacement under maintenance in a zone of three, the volume kept two copies, and `status` asked for more capacity beside an empty server.

**Cause.** Placement refused a server in maintenance for every purpose, and a draining one even as the last resort for a second member.

**Fix.** A volume that lacks a copy may use a running server in maintenance, which ranks below all others. The last resort admits every running server.
Only naming the mode in `status` was the other option. But a copy on a server that may soon stop is never worse than none.

**Cost.** A drain can take longer, because the server may get a temporary member until the volume has another.

**Tests.** `ServerInMaintenanceOrDrainingIsTheLastResortForASecondMember`, `BlockedCopyStartsWhenAServerInMaintenanceReturns`,
`MissingCopyAvoidsAServerInMaintenance` and `test_running_server_in_maintenance.py`.

## The deadline omitted these copies

An independent tester (a model) replaced a disk in maintenance mode. The copies took 97 s at the budget, but the deadline was 87 s, and was withdrawn without cause.
The deadline's prediction of destinations had been written at the same time as this fix, and still took the mode for a refusal. It now has a last level for these servers.
`DeadlineIncludesTheCopiesThatAServerInMaintenanceTakes` fails without it.
