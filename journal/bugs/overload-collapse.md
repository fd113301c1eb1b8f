# A collapse without a fault

## Problem

With 900 servers and 60,000 volumes on 32 machines, a 22 s cut stalled writes for 52 s. The same server
count on one machine resumed within 3 s, and the simulator saw nothing.

## The first explanation was half of it

The leader had issued 1,952 hold-downs for failed links, also to servers outside the cut. A held-down
server takes no temporary member, and its hold-down doubles, so this alone could explain the 52 s. Two
defects made such verdicts cheap. Two reports up to 4 s apart counted as one lasting failure, and nothing
limited how many servers could be evicted at once.

| Option | Outcome |
|---|---|
| A fixed rate limit on evictions | Rejected: a real partition between two racks needs dozens |
| No link verdicts during a correlated fault | Rejected: a half-connected server would stall its volumes for an hour |
| The required silence grows with recent failures and evictions, and any answer restarts it | Kept |

In the simulator, with 40 servers whose links are all blocked for 4 s, this evicts at most 8 servers
instead of 35, and none instead of 20 if 12 servers have just crashed.

The first version of "any answer restarts it" failed seed 2131. The members of a sealed chain report
their stall but do not ping each other, so their reports cleared a real link failure forever.

## The repeated run collapsed before the cut

With that fix the same experiment was worse: 77 s. The timeline showed why the first diagnosis had been
incomplete. **The collapse began within 3 s of the start of the load, 20 s before the cut.** The first run had
no timeline from before its fault, and its p50 of 16 to 20 ms had hidden how close to the limit it was.

| Per second | Normal | Collapsed |
|---|---|---|
| CPU of a storage host's network tunnel | 68% of a core | 97% |
| Traffic of a client host | 36 MB | 80 to 103 MB |
| TCP retransmissions of a client host | 1 | 8,000 to 14,000 |
| New connections of a storage host | 30 | 600 |

That network is limited by packets per host. Once latency passed 100 to 300 ms, every volume started its
own retries, each of them reasonable alone:

- The gateway resent a write, with its payload, every 0.3 to 1 s, and through a relay.
- Each of the three members probed the chain every 400 ms, and repeated its lease requests.
- Each gateway thread pinged all 900 servers five times a second, on connections that it first had to open.
- Each server pinged its 64 neighbours four times a second.
- A server sent an extra heartbeat whenever its first chain stalled, up to 20 a second.

A volume in that test gets one request in 1.5 s, so its retries cost several times its load. The limits
had all been per volume. With 30 servers and few connections, TCP merges the messages, which is why no
smaller test had shown it.

## Options

| Option | Outcome |
|---|---|
| A token bucket of retries per process | Rejected: volumes are visited in a fixed order, so the first ones that can never finish would starve the others |
| A latency estimate per gateway instead of per volume | Rejected: it lags by the very delay that it must measure |
| The retry interval is the number of stalled volumes divided by a rate | Kept: fair, stateless, and unchanged for a few stalled volumes |

The rates are 100 probes a second per gateway thread and 50 per server. A timer retry matters only when a
message was lost, and a new epoch or a closed connection resends at once without waiting for it. For the
same reason one ping per second is enough, any message counts as its answer, and the gateway pings on the
data connection that it already has. These changes were measured only together.

With 30 servers and 15,000 busy volumes, seven times the load for 6 s now evicts no server, and latency
is normal 2 s after it ends.

The experiment on 32 machines then had no collapse and 2 evictions instead of 1,952. All volumes were
healthy 37 s after the heal. Touched volumes still waited for up to 15 s, for two further reasons:

- A refused write was still retried on its own timer, from 10 ms up, which tripled a client's packets. From
  the second refusal on it now has the same bound.
- The leader was the bottleneck (`design/config-throughput.md`).

The full zone evicted no server in three cuts, a power loss of 400 servers, and 2.4 times its load.

## The price: stalls during the catch-up

A message that a closed connection loses is noticed only by a probe, which now comes later in a large fault.
One run with 30 servers on separate machines had a stall of 2.6 s during its catch-up that the first version
did not have. The guess was a lost message between two servers.

That stall did not recur on one machine, with 30 servers, 2,000 volumes, 6,000 writes/s and a third of the
servers cut off for 6 to 30 s. Shorter ones did, and resets of random connections just after the heal made
them longer. The machine was busy and each figure is one run, so only the largest differences mean anything.

| Code | Longest write after the heal | With resets |
|---|---|---|
| Before | 0.24, 0.58, 0.60, 0.47 s | 0.77, 0.63 s |
| A closed connection makes its chains probe at once | 0.94 s | 1.05 s |
| A joining server also connects to every new member first | 0.55, 1.15 s | 10.1, 11.2, 1.2, 10.2, 10.8 s |
| Also the two changes below | 0.19 s | 1.2, 0.70, 1.1 s |

So the guess explained none of it. The probe stays, because it repairs a lost record within a round trip instead
of a retry interval. Two faults of the transport showed instead:

- **A connection that only the peer has given up.** A gateway named the returned server as the one that replies,
  because its connection looked established. The check of an idle connection skipped its probe if any frame had
  arrived since the previous check, which was before the cut. The write then waited for the next check after
  1 s, or for the gateway's timeout, which grows with the stalled volumes: 2.6 s for 260 of them. This is the
  likeliest cause of the original stall. A check after a pause now always sends its probe.
- **A handshake that only the server has given up.** The client sent nothing more, so it waited for the 10 s of
  the handshake timeout, and the link could not dial again. The client now sends TCP keepalives after 1 s until it
  is authenticated. The last seven runs with resets had three times as many as the earlier ones.
