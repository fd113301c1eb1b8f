# From a verdict to resumed I/O

## Problem

A crash closes its connections, and the leader knows of it within a millisecond. The longest request still took 350 to 450 ms.
The expected causes were the lease wait, and about ten round trips and five syncs.

## Each change's own gain

Simulated: `catena_capacity_sim crash --servers 24 --baseline-seconds 2 --fault-seconds 2 --heal-seconds 1`, seeds 1 to 3, with
a fault-free p99 of 1.4 ms. The figure is the longest request of the fault and the return. Each row includes those above it. The
drill is `catena drill slow-server --servers 12 --racks 4 --faults crash --fault 4s` on tmpfs, one run each, on a machine with a
load average of 40 to 85 on 32 cores, so its figures are only a guide.

| Change | Simulated, ms | Drill, ms |
|---|---|---|
| Before (`95ac95c`) | 375, 450, 402 | 392 |
| Leases are revoked (`fb3c068`) | 251, 201, 165 | 204 |
| Any request to an idle volume with a failed member is reported at once | 110, 122, 108 | |
| A lease request that overtakes the activation is held (`ff23bf6`) | 280, 150, 26 | |
| 256 commits in a burst instead of 16 (`ff23bf6`) | 36, 8.6, 9.5 | 32 |
| A new epoch ends the dial backoff to its members (`212725d`) | 8.8, 8.6, 9.5 | |
| The same with a burst of 16 | 26, 26, 26 | |
| Not kept: seal reports without a sync | 9.1, 8.6, 8.2 | |
| Not kept: also serving before the activation is durable | 8.6, 8.9, 8.0 | |

With the new failure detection (`d5a4286`), which also contains the second change:

| Fault | Target, ms | Simulated before | Simulated | With 60 servers, seed 1 | Drill before | Drill, three runs |
|---|---|---|---|---|---|---|
| Crash | 50 | 375, 450, 402 | 9.7, 9.0, 8.9 | 8.5 | 392 | 23, 40, 37 |
| Hang | 100 | 1,123, 1,287, 1,209 | 50, 46, 46 | 47 | 1,414 | 55, 53, 76 |

At `0439e20` the simulated crash costs 9 to 10 ms and the hang 67 to 71 ms.

In two of the three drills the crashed server's return missed its target of 1.5x, with 1.88x and 1.62x. The simulator shows
1.0x, and the machine was saturated by other work; the cause was not isolated.

## Leases

A reader needs a lease from every other member, so a silent tail could answer for 400 ms after the others were sealed.

| Option | Result |
|---|---|
| Shorter leases | 25 ms would meet the target, but nearly every read would wait for a round trip, and a pause would look like a fault |
| Trust the closed connection | A reset proves nothing about the process, and a hang closes nothing |
| The gateway confirms the removal of named servers | Needs a list per volume that survives a readmission |
| The gateway confirms the end of the epoch | Chosen. A sealed witness never serves the epoch again, so the gateway loses nothing, and keeps one number |

A lease names a random id of the gateway's handle of the volume. Only that handle may confirm, because two processes can run
under one node id. The leader sends the revocations with Prepare, so they add no round trip, and never repeats one: a lost
revocation costs only the old wait. A revocation names the epoch of the lease. Revoking everything below the *proposed* epoch
looked simpler, but a head may already have activated a lower epoch, whose replies the gateway would then discard for good.

The cost is one lease exchange per gateway instead of one per volume, which differs only during a live migration. Spin checked
the rule first (`spec/leases.pml`). The simulator's I3 check now allows a reply from an old epoch only to a client that has
confirmed, and requires of every reply that its server received a lease for that client from every other member.

At `d5a4286` the seeds catch a lease that is shared between clients (seed 2), no wait at all (887) and a revocation that counts
without its confirmation (2,022). In 4,000 seeds they do not catch a gateway that confirms and still accepts a reply: it would
have to miss the new epoch while another gateway writes. Spin finds that mistake, and a unit test of the gateway covers the code.

## The waits behind the lease wait

Each became visible only when the one before it was gone.

- **The report.** A gateway reported a volume with a failed member at once only if the volume had been idle at the last 50 ms
  tick. Otherwise the request waited for the 150 ms stall threshold. That includes reads, which wait for a lease.
- **The lease request.** The tail is often activated microseconds before the others, which dropped its request. It was repeated
  two ticks later.
- **Commit pacing.** A server's 200 chains stall one by one, as requests arrive, so each needs its own commit. After 16 they
  were paced to one in 20 ms. The sustained rate is unchanged, since it protects etcd in a storm.
- **The dial backoff.** The 280 and 150 ms first looked like a regression from holding lease requests. A message trace showed
  them in the second of the *return*: the head's dial to the restarted server was still in its backoff. In those two cases the
  simulated transport was at fault too, since the real one switches to a connection that the peer has opened. The wait is real
  where the restarted server opens none: from a reader on the control lane, and from a gateway.

## Round trips and syncs were not the cost

The plan was to send Seal with Prepare and to drop two syncs. All round trips and syncs together, with the etcd commit, the
queue of one server's changes and the request itself, take 9 ms. Dropping the two syncs without regard to safety is an upper bound on that gain,
and it is within the noise. With flushes of 3 ms instead of 0.3 ms (`--flush-ms 3`, seed 1, a fault-free p99 of 8.9 ms) it is
real, 35 against 22 ms, but both meet the target of 50 ms.

Both syncs carry a safety rule: a seal report says that a replica is full, which lets others be deleted, and a rebuild relies on
the stored activation of every epoch that has served. Neither was worth a new proof, so the protocol keeps its steps. Sending
Seal with Prepare in the changes that a head runs passed Spin, and would cut about 38 packets per rejoin to an estimated 15. It
is not built.

## One coordinator

The leader and the head each had their own copy of the steps. Both now host `ChangeCoordinator` (`src/change`), which performs
no I/O. The revocation was the first rule added since, and it needed no change in the head, which seals every member.
