# The metadata store on etcd

All figures are from one shared 32-core machine with a load average between 2 and 60, three etcd 3.4.23
members on its disk, and mutual TLS. They show orders of magnitude.

The keys and the timeouts have since changed; see `etcd-packed-log.md` and `config-availability.md`.

## Problem

A partition that contains the config leader may add only 3 s to the stall of the affected volumes, and a
storm commits over 100,000 chain changes. So the store needs failover in about 2 s and 10,000 records/s,
and the same binary runs as 900 storage processes, which should not pay for an etcd client.

## Client: the JSON gateway, not gRPC

gRPC would be loaded into every process for the sake of three. etcd's JSON gateway needs only the HTTP
client that the CLI has anyway. The worry was its speed. With values of 250 bytes, 1,000 per commit:

| | Measured |
|---|---|
| Commit 60,000 records, while two replicas load and watch them | 16,700 records/s |
| Load a snapshot of 60,000 records | 1.4 s |

That is enough, so gRPC was not built or measured. A new leader loads nothing, because it has been
watching; only a restarted or deposed replica does.

## Election: a sequence in one key, not a lease

etcd's own election uses a lease. Its time to live is a whole number of seconds, and a new Raft leader
renews every lease. The case that matters, a cut that takes both the config leader and the Raft leader,
would pay for the two timeouts in series. This was reasoned, not measured.

Instead the leader changes one key with every commit, at least four times a second, and the others time
it on their own clocks. Both timeouts then run in parallel. The sequence in the value also resolves an
ambiguous timeout: the transaction is simply sent again, and its failure branch reads the key. Without
that, every pause of an etcd member would cost a resignation and a snapshot.

Time from the signal to the first committed `PUT /v1/tenants/t` at another replica, five runs each:

| Fault | Seconds |
|---|---|
| SIGKILL of the leader (the closed connection shortens the timeout) | 0.26 to 0.40 |
| SIGSTOP of the leader | 1.10 to 1.38 |
| SIGSTOP of the leader and the Raft leader | 1.07 to 1.34; 1.79 in an earlier series |

The price is idle work. Each etcd member uses 4 to 5% of a core, and each config process under 1%.
Raising etcd's heartbeat interval from 50 to 100 ms saved about 1.5 points per member.
`GOMAXPROCS=4` saved nothing measurable.

### A hung Raft leader deposed a healthy config leader

With attempts of 400 ms, a SIGSTOP of the Raft leader alone changed the config leader in 2 of 5 runs, and
the worst stall was 2.3 s: etcd was back, but the leader was still waiting on a lost proposal when the
others campaigned. With attempts of 200 ms plus 0.3 ms per key, 0 of 10 runs changed the leader, and the
stall was 0.65 to 0.86 s. The race is narrower, not gone; losing it is safe.

### A wrong assumption: etcd traffic follows the node's address

Connections to etcd first left from the default source address. On one machine, a partition by address
would then have left a cut-off leader free to renew through the other members. They now bind
`source_host`. etcd's own peer connections cannot be bound, so such a test must also stop the member.

### A resumed leader answered from the past

Fencing protects commits, and stale reads seemed harmless. Then a test resumed a paused leader and ran
`catena volume list`, which lacked a volume that the successor had created. No replica campaigns within
400 ms of a commit, so each commit is also a read lease. A request outside the lease waits for the next
commit rather than failing, because commits on a slow disk could otherwise lock the operator out. An idle
leader renews within the lease, so a request normally waits for nothing.

## A watch on a replaced store

When all members are wiped, the new cluster has the same id and soon the same revision numbers, and a
resumed watch would append its changes to the old content. A watch therefore restarts at the last change
of the leader key that it saw, not after it, and takes a new snapshot unless that exact value recurs.

## Empty and old disks

An empty directory looks the same on the first start and after a disk loss. A marker from `catena init`
would tell them apart, but `init` writes no data directory, and a marker kept beside the configuration
would survive the loss. So an empty member asks every other member on its peer port, where etcd answers
even without a quorum and where a waiting member answers in etcd's place. Only unanimity founds a cluster.

An old disk has a different problem. The Raft leader remembers what the member held, and etcd aborts with
`tocommit(26) is out of range [lastIndex(15)]`.

| Option | Verdict |
|---|---|
| Supervise etcd and rejoin after the abort | Signals to the node's pid would no longer reach etcd |
| Remove and re-add the member at every start | A rolling restart would run with two voters of two for a while |
| Move the Raft leadership before the start | Chosen: a new leader has no such memory |

`test_member_with_an_old_disk_catches_up` fails with that abort when the transfer is removed. Replacing an
empty member took 1.4 s from its start to its vote.
