# Partial faults of a config host

## Problem

A crash stalled I/O for 13 to 35 s if the leader could not reach the survivors or lost large packets. Heartbeats, lease
renewals and Raft's heartbeats are all small, so both leaders looked healthy. `docs/failover.md` has the present figures.

## Catena's leader

| Question | Options | Choice |
|---|---|---|
| How to test payloads | Pad the followers' status; followers probe the leader; all probe all on the data lane | The third. With padding, a faulty link looks like dead followers. Probes of the leader alone do not show that a follower is better |
| When an unheard server matters | Whenever a follower hears it; only if a stalled chain is blocked without it | The second. Otherwise one bad link per replica would rotate the leadership for ever |
| How long to wait then | A constant; half of the server's silence before the follower heard it | The second. After a long cut, servers reach the replicas in random order, and a yield would disturb the heal |
| Who succeeds | Whoever campaigns first; the follower with the evidence | That follower is told, and campaigns after 0.4 instead of 0.8 s. One of five real handovers still took 0.86 s |

Stall reports that a follower forwards moved to the bulk lane, because one large report blocked its statuses.

Yielding was not enough. A new leader waited 1.5 failure timeouts for the crashed server to register. It now presumes a
member dead that it has never heard and that the stall's reporters name, if two survivors remain.

The longest request in `catena_capacity_sim --servers 12 --rate 200 --fault-seconds 5`, one simulated run each. Other changes
of detection lie between the columns.

| Scenario | Before | After | Rule that applies |
|---|---|---|---|
| `leader-partial-cut` | 7.9 s | 1.55 s | Unheard server, after 1.25 s |
| `leader-large-packets` | 5.5 s | 0.66 s | Probes, after 0.75 s |
| `leader-no-send` | 3.8 s | 1.55 s | Only the presumption: the leader changed after 1.3 s in both |
| `leader-loss` | 1.2 s | 0.94 s | None |

## etcd's leader

Only the last option was built; the others were rejected by reasoning.

| Option | Outcome |
|---|---|
| etcd's leadership transfer | The successor must first receive the entries that are stuck |
| Large proposals, to block the heartbeats' connections too | The quorum check and the election take up to 2 s, before Catena's own election |
| Pause or restart the member | Needs signals between services, and an election timeout |
| Send a follower Raft's `TimeoutNow` on its peer port | Kept. Votes still compare logs, and an ended term is ignored. It depends on etcd 3's peer protocol, and was tested with 3.4.23 |

In the one run of three that needed it, the election began 1.2 s after the onset, and the longest request took 1.6 s. A
wrong guess was that this fault always stops commits: in the other runs no election was needed. Their compressed commits
probably fitted into small packets, so the drill does not always exercise this code.

## A verdict after the fault (seed 436753)

An overload ended at 24.3 s. The server's lag took a second to decay, which completed the three timeouts that a verdict needs
in a zone with few requests. At 25.3 s the leader sealed two working chains, and a config outage left them sealed (I7).
A falling lag now gives no verdict. With only that change, the seed's trace is the same up to the verdict, and it passes.

Delegating such changes to the head was rejected, because each step would wait for the slow member. A report can be 250 ms
old, so a verdict can still follow the end of a fault by that much.
