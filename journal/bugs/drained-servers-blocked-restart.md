# Drained servers that were off kept a restarted zone closed

**Found by** an independent tester of the metadata (a model).

**How it showed.** Half of the servers were drained and switched off. After a restart of the zone no volume opened, and
`server remove` was refused.

**Cause.** The leader waited for a majority of all servers that were not removed to confirm its store.

**Fix.** A draining server without replicas does not count as missing. It has no cost.

**Test.** `RebuildTest.DrainedServersThatStayOffDoNotDelayARestart`.
