# A process was one client only for its first accesses

**Found by** an independent tester of the fixes (a model), in [the rule before this one](second-gateway-of-a-host.md). Code review found the last two rows.

| How it showed | Cause |
|---|---|
| An outdated process connected to a second gateway, disconnected from the first, and wrote. | The entry ended with the first gateway's last connection, not the host's. |
| An outdated daemon wrote through a second gateway that may not trace it. | The entry named only the exited parent. |
| A process that had moved to the second gateway got EPERM on each later connection, once another client had written. Release 0.3.0 let it write. | The entry of a lost connection lasted until the process exited. |
| A process whose write was lost read the older data through the second gateway. | The entry had no epoch. |
| A process that was outdated without having read, as a migration's target can be, wrote through the second gateway. | The entry began at the first access. |

All five are differences between the index and the table of one gateway, which has none of these faults.

**Fix.** The index holds each client's whole record from its handshake on, and applies that table's rule to the host: a process is a client until its
last connection sends `NBD_CMD_DISC`, and a lost connection counts until it has written again. Forks are recognized by the same two functions. A new client
takes the past of the related ones at its first access, and their lost writes at its handshake too. Every change of state is one `rename`, so a gateway
can end the entry of one that is down, and a reconnect that races with that wins or loses atomically.

| Option | Verdict |
|---|---|
| One client number for all gateways, which the chain judges | The process could then write on two gateways at once. A write that it had abandoned on a paused gateway would land after its later ones. Separate numbers fence it. |
| One shared file for each process, under a lock | A paused gateway would block the others. |
| Each gateway follows the others' copies of `clients` | Needs no inode, but a change appears only after a flush of the disk, so a disconnect and the next connect would race. |
| Compare the time of the lost connection with that of the last write | A killed gateway records no time, and a busy one notices the loss after the write. |
| A superseded client also ends on its own gateway | QEMU's lost connection returns to the address that it had. It stays outdated there, as in 0.3.0. |

A gateway that is down does not look for its clients' forks, so every later daemon with arguments of the same size would have passed for one. The first
lookup that finds the process gone therefore records the time, and later daemons are unrelated.

**A regression,** found by an independent tester of the fixes (a model): a volume's only writer was refused if it also had a younger reader on a second gateway, and had
reconnected once only to read. That client's entry had replaced the writer's, and the last writer's process id counted only beside an older client. The condition was meant
for a reused id, which is harmless: nothing has then been written since the process started. It is gone (`test_only_writer_is_refused.py`).

**Cost.** A page and an inode in /dev/shm for each local client, and three listings of the host's gateways for each new one, on its shard's thread. The time was not measured.
A process that has had a connection since before another client's write, or before a loss, is now refused on every gateway of the host.
Two tests had used the second gateway to get a new client after a loss, and now disconnect the first.

A connection at first counted as open until its gateway had seen it close, which [refused a process that left a paused gateway](process-left-a-paused-gateway.md).

**Tests.** `test_outdated_process_switches_gateway.py`, `test_process_stays_outdated_after_failover.py`, `test_second_gateway_of_host.py`, and the mistakes
`ENDED_CLIENT_IS_FORGOTTEN` and `ONLY_ACCESSES_ARE_SHARED` of `ownership.pml`. The simulator's gateways are on separate hosts.

## A flush counted as a first access

An independent tester (a model) found that the rule for flushes on a second gateway refused rightful writers. Any related client made the flush register a first access, so the process's own later write on the other gateway outdated it.
A first fix registered the access only if the process had seen an older commit index than the reply's. Another tester showed that this holds after any read, because the flush's own barrier raises that index.
A flush now registers nothing. It asks again with the first access that the client would inherit, which costs one more commit whenever that changes. The test is `test_flush_counts_as_first_access.py`.
