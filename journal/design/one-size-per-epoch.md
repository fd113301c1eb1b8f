# Each epoch has one size

**Problem.** A resize changed the record in the config service and was delivered afterwards. A chain that was cut off kept confirming
the old size to its gateway, while other gateways exported the new one and wrote beyond it. A copy through the first gateway
was truncated with exit status 0 ([the bug](../bugs/size-from-an-isolated-gateway.md)).

| Option | Verdict |
|---|---|
| Fail the command until the chain has the size (0.2.1) | The size is committed and visible all the same. |
| The head holds writes beyond the size that it knows | It adds a check and a wait to the write path, and two gateways still give two sizes. |
| A size record in the log | It needs a new record type, room in the commit state, and a rule for rollbacks, which must not shrink a volume. |
| A pending size that the next chain change applies | Chosen. Seals and leases already make sure that the old epoch answers nobody once the new one does. |

**A first draft** applied the pending size when the leader commits a change. But members finish the leader's change themselves in a config
outage, from their own copy of the record, so that epoch would have had two sizes. The size therefore travels in the `ChainDecision`, and
`apply_decision` is the only code that grows a working volume.

**Details.** The pending size counts against the quota and cannot be lowered, because a head may have applied it without the leader's knowledge.
`--reconnect` takes effect after the change; earlier, QEMU would have reconnected to the old size. A head of 0.2.1 ignores the field, so the size stays pending
after a change that it has run, and the leader runs another.

**Cost.** A resize now pauses the volume for one chain change.

**Tests.** `sim/cluster/resize_test.cc`, with a config outage after each of the first ten commands, and `test_chain_that_missed_a_resize`.
