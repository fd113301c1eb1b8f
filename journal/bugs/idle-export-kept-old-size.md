# An idle NVMe host on a cut-off gateway never learned of a resize

**Found by** an independent tester's reading of the code (a model).

**How it showed.** The namespace kept its old size for as long as the gateway could not reach the config service.

**Cause.** The gateway asked the chain for its record only on a request that contradicted its own, which an NVMe host never sends.

**Fix.** While the leader is silent, the gateway asks the chain of each connected export every 5 s.

**Cost.** One small read for each export and 5 s, in an outage.

**Tests.** `test_idle_nvme_host_learns_of_a_growth`, `GatewayTest.AsksTheChainOfAnIdleExportOnlyWhileTheLeaderIsSilent`.
