# Fences that the chain has forgotten

[Earlier work](attachments-remaining-faults.md) left two ways for a fenced client to write again.

## A rollback across a fence that the leader had not committed

The leader committed a fence only while its victim was in the session table, and only if a member could reach it.

| Option | Outcome |
|---|---|
| Commit before the new writer's first write | Rejected: a migration during a config outage would stall. |
| Fence every client after a rollback | Rejected: most rollbacks lose nothing, and a healthy VM would get `EPERM`. |
| Commit every new writer | Rejected: 60,000 records in a mass start, and it misses the config outage. |
| Wait for every gateway before a rollback | Rejected: one dead host would block all such recoveries. |
| The gateways are witnesses too | Chosen. |

An acknowledged write proves that all lower generations are fenced, and `EPERM` proves it of the client's own. The gateway
saves that and sends it with its subscription. The leader keeps it in memory, with the members' reports, and commits it with
the rollback. A new leader delays a rollback on one witness for 2 s, until the gateways have connected.

Reading the code showed a worse fault. A generation above the table's version was replaced by a new one, so clients that had
all started after the old disk's time were ordered by their return: the fenced one, which returns last, fenced the live one.
Such a client now keeps its generation, and each rollback raises the version by 2^20, so new clients are above all of them.

**What cannot be fixed.** Suppose that the leader has no report, the members with the fence are lost, and the gateways that
know it are unreachable. Every reachable node then has the state that it would have without the takeover, in which the old
client is the rightful writer and must be served. The disk lacks every write of the new client in that case, and its next write
fences the old one again, so none of its data is overwritten.

## A proxy closes an anonymous client's connection

A killed QEMU and a proxy both produce a FIN without `NBD_CMD_DISC`, and a reconnect is the same negotiation as a first
connection. The target of a migration to a host with a killed client must write, and a returning fenced client must not, and
both send their first write while another client is attached. No decision at that moment is right for both.

They differ a moment later: the source of a migration exits, and a live VM stays. So the write waits until no other unfenced
session exists, for at most 10 s, and then fails. The mark on the identity is permanent. Clearing it at the next successful write
was the first idea, but that write may be the successor's, through the same proxy.

**What cannot be fixed.** If the successor has no connection either, the gateways have seen exactly what they see when two VMs
are killed and one is booted again, and that boot must work without an operator.

The cost: after one kill, a second start from that identity is fenced itself instead of fencing the first.
