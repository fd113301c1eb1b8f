# A fence that only a missing gateway knew

**Found by** code review of the fix for lost fences, and shown on real processes.

**How it showed.** A VM fenced an older client in a config outage. Its gateway and the chain then failed, and `volume confirm`
resumed from an older disk. The older client wrote again.

**Cause.** The leader asked only the connected gateways for their writers, and only at the moment of the rollback.

**Fix.** After `volume confirm` or a salvage, the head delays the writes of all earlier generations until every thread of every
gateway has sent the leader all its subscriptions. After any rollback, the leader also records a fence that is reported later.

| Option | Outcome |
|---|---|
| Fence the sessions of the disk image | Rejected: it hits a rightful writer in the image, and misses a fenced client that connected later |
| Fence every earlier session | Rejected: the only VM gets EPERM whenever any gateway is down |
| Delay their writes | Chosen: no answer is wrong |

**Cost.** The first write after such a command waits about a second. While a gateway is down, it waits for that gateway,
`volume attach` or `gateway remove`, and `catena status` says so. A gateway of 0.2.0 reports no writer.

**Without an operator.** At first only those commands waited. Code review showed, and a test confirmed, the same overwrite when two
members return on copies of their disks and the third is blank. Every change whose witnesses do not prove its log now waits. That
includes a restart of two members beside a blank or removed third, where usually nothing is lost: the clients that have outlived it
wait for every gateway. Machines that start afterwards do not wait. A rebuild beside a running member does not either, because it
would stall the whole zone for one gateway.

**Test.** `test_earlier_client_waits_for_missing_gateway` and `..._without_a_confirm` in `tests/system/ownership/test_writer_after_rollback.py`, and the
case `gateway_down` of `test_rollback_removes_fence.py`.
