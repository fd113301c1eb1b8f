# Writes waited for a tail that only the leader could not reach

**Found by** an independent tester of recent fixes (a model).

**How it showed.** With three servers, the config leader alone was cut off from a chain's tail, and then the head crashed. Writes waited until the link healed, and `volume explain` advised starting the running tail.
With the middle cut off instead, they resumed in 3.5 s. 0.3.0 has the bug too.

**Cause.** A leader yields for a server that only a follower hears, but it considered only servers whose own heartbeat reported a stall. The write waited at the middle, so the tail had none.

**Fix.** It also considers each server whose heartbeats the followers have relayed for 3 s. As before, a stalled chain must need that server.

**Options.** The tester proposed to use the relays instead of the stalls. But a server hides its stalls for 3 s after a partition, when its connection to the leader may merely be the last to recover, so the relays alone would
cause an election at each heal. With the 3 s, they alone would add 2 s to the stall in which the fault and the crash coincide. So both remain.

**Cost.** One entry for each relayed server in the leader. No message changes. A follower of 0.3.0 relays nothing, so the bug remains until the config replicas are upgraded.

**Test.** `test_unheard_tail_stalls_writes.py`.
