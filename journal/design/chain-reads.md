# A lone read follows the chain

## Problem

A direct read takes six messages: the request, two lease requests, two grants and the reply. Concurrent reads of a volume share the four in the
middle, but in a large zone most reads are alone. The leases travel on the control lane, where no other traffic carries their acknowledgments.
A read sent more packets than a write on tmpfs.

## Options

| Route | Messages | Server wake-ups | Hops before the disk read | |
|---|---|---|---|---|
| Tail, with a lease from each member | 6 | 4 to 5 | 1 | Kept for bursts, closed loops and resends |
| Tail, with one lease request around the chain | 5 | 4 | 1 | Not built |
| Tail answers, and a confirmation goes tail, middle, head, gateway | 5 | 3 | 1 | Not built: two wake-ups of the gateway, and two acknowledgments from it |
| Head, middle, tail | 4 | 3 | 3 | Chosen for lone reads |

The last is the floor, because each member must be heard after the read began: [any one of them can be the next epoch's only witness](../bugs/suspended-host.md).

## Why it is safe

A later epoch needs a sealed member of this one, and a sealed member never serves this epoch again. So if every member has served the epoch after
the gateway sent the read, no later epoch had acknowledged a write when the read began, and the tail has every write of this one. No clock is involved.

The tail has no lease that could expire, so it may answer after its removal. The gateway cannot tell that from a reply that was sent in time and
delayed, which was always possible. Keeping the expiry would have needed the gateway's clock, since the tail has no time that precedes the other
members' steps. Without a lease, a chain change also has nothing to revoke or await for such a reader.

`spec/leases.pml` has the read as a process with a step for each hop, and Spin finds the stale read if it skips a member. The simulator's I3 has a second
form for these replies, and its mutation `chain_read_skips_middle_member` fails in the second seed. `sealed_member_keeps_reading` was rewritten for the new dispatch. It failed
one seed of 1,553, and that by a stalled chain change, not by a stale read.

## Which reads

The disk read no longer overlaps the confirmation, and three servers handle every read, so a burst or a closed loop would lose. A read follows the chain
only if the volume has had no read or reply for 1 ms. That selects 92% in `bench/lone_write.py`.

A wrong first version counted the query of an attachment as a read, so the first read of every client followed the chain. A scripted test, which
expected that read to leave a lease, failed.

A read that is lost between members waits for the gateway's timeout of 300 ms, where the tail used to repeat its lease request when the connection closed
([since repaired](../bugs/chain-read-lost-in-a-reset.md)). The resend is direct, so the members still find and report a broken link. Stall reports of the gateway are unchanged.

## Gain

30 servers on tmpfs, TLS, 3,330 reads/s, this change alone, one run each on a busy machine:

| Per read | Before | After |
|---|---|---|
| Messages from servers, without probes and heartbeats | 4.92 | 3.15 |
| Packets | 7.87 | 6.81 |
| Server wake-ups | 4.42 | 3.51 |

Two messages fewer save only one packet. A grant carried the acknowledgment of its request, and a reply that of the read, while each of the four
hops now needs [its own](lone-write-cost.md#what-remains). [The table](../reports/data-path-table.md) has the figures of an idle machine.
