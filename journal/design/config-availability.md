# Answering within 2 s without a leader

## Problem

The independent check saw `catena status` take up to 23 s while etcd's disk was slow, and 2.5 s with one
config host cut off. `measure_faults.py` reproduces both: it pauses processes, and delays etcd's syncs by
1.3 s with `strace`. There were three causes.

1. Only a leader that had just committed could answer.
2. The client tried one replica at a time, and a silent one cost 1 s on each visit. The "election of 2.3 s"
   was largely that.
3. A commit could not succeed on a disk with syncs of 1.3 s. Its attempts lasted 200 ms five times, then 0.5,
   1 and 2 s, and the leader resigned after 4 s. Followers campaigned after 1.2 s without a commit.

## Changes

| Fault | Before | Only the new client | Final |
|---|---|---|---|
| Leader's host paused: longest status | 2.2 s | 1.25 to 1.43 s | 0.87 to 0.97 s |
| Follower's host paused | 1.13 s | 0.29 s | 0.25 s |
| etcd paused for 6 s | 6.3 s, 1 election | 5.8 s, 1 election | 1.55 s, no election |
| Syncs of 1.3 s for 20 s | 20.2 s, 2 elections | 19.8 s, 2 elections | 1.58 s, 0 or 1 election |

The first two columns are one run each and the last is two; each run pauses the leader three times. The
machine was shared. At a load average over 400, the longest status was 1.93 s.

**Hedging.** After 200 ms a read goes to every replica, each on a thread of its own. Changes stay sequential,
because a copy that waits in a paused replica could take effect much later.

**Stale answers.** A follower has the committed records but hears no server, so it says `unknown` and never
`healthy`. Sending it the leader's last status was rejected: that status is most wrong exactly when the
leader was cut off with 30% of the servers. A leader that etcd is too slow to confirm does hear the servers,
so it answers in full, marked as unconfirmed. Any follower that knows a later term outranks it.

A warning with exit status 0 was rejected too. A script would take a stale list for the truth, for example a
missing volume for a deleted one. So the API gives stale answers only on request, and the command exits
with 3.

**Followers listen to the leader as well as to etcd.** Silence in etcd cannot tell a dead leader from a slow
disk. The leader now answers each follower's periodic message, and a follower campaigns only when both are
silent. That let the timeout fall from 1.2 to 0.8 s. The price: a leader that answers its followers but
reaches no etcd quorum is replaced only when it steps down, after 10 s instead of 1.2 s. It tries every
member, so that needs a fault that separates it from etcd and not from the replicas on the same hosts.

**Commit timeouts follow the latency**: twice the last commit, or half of the time spent so far. This and
the previous change were measured only together. Because a leader now stays through a stall, it starts no
recovery work while a commit is overdue; a chain that it sealed would wait for etcd.

With syncs of 1.3 s the leader still changed once in 2 of 5 runs. We did not keep those logs. A likely cause
is that a Raft vote then takes longer than etcd's election timeout, so that a commit exceeds 10 s.

## A wrong guess: the shorter timeout would shorten the failover

It did in 2 of 9 failovers; the others still took 1.24 to 1.41 s. We first blamed etcd's own election. But a
follower's watch also times out when the leader falls silent, and it moved on to the next member, which could
be on the paused host. The winner then learned of its victory late. Resuming the watch at the replica's own
member, with a timeout of 0.8 instead of 0.6 s, gave 0.85 to 0.96 s in six of six.

## A leader without a quorum, and reads on a slow disk

Both prices above were later removed. Each figure is from three runs or, with `measure_faults.py`, four.

| Fault | Before | After |
|---|---|---|
| The leader's packets to every etcd member are dropped: new leader after | 10.8 to 11.1 s | 1.8 to 2.0 s |
| etcd paused for 6 s (one and two runs): stale reads of 30; longest | 21; 1.55 s | 0; 0.55 s |
| Syncs of 1.3 s for 20 s, if the leader stayed: stale reads of 100; longest | 90 to 91; 1.57 s | 0; 0.56 s |
| No replica runs (one run): `catena status` fails after | 5.0 s | 1.5 s |

**The follower tests etcd itself.** A leader that stops answering its followers when its commits fail was rejected:
it cannot tell its own partition from a paused etcd, and the followers would race it when etcd returns. A
linearizable read passes through the same Raft loop as a commit, so four fast ones with no commit in between put the
fault at the leader.

The first version had two faults, which a test with a paused etcd showed in one run of six. When etcd resumed, the
leader was still waiting for a lost proposal, and a follower replaced it; a failed read now adds the 5 s of the longest
attempt. And the servers stayed with the deposed leader, which answered their heartbeats and could not learn of its
successor, so the successor heard no server and yielded. The followers now tell it. The servers follow after 2.0 to 2.2 s.

**The followers confirm the leader.** A successor must be one of them. Each returns the clock reading of the leader's
last reply, so once all have returned one from after a request's arrival, the leader's memory was current then. A
majority would not do, since they hold no vote. Changes still ask etcd, so that a refused one has had no effect.

With syncs of 1.3 s the leader changed in 2 of 4 runs, both before and after. The logs now confirm the guess above:
its commit ended after 10 s with etcd's status 503. The 44 reads that followed were stale. The `tenant create` of 2.71 s in the
independent check needs a durable commit, and stays a limit.

## Probes of 6.6 s were the prober's

The drill's probes took up to 6.6 s when 900 servers overloaded 12 cores. The guess was a starved leader. The
`restart` drill with 540 servers on 8 cores, one run each, sampled `/proc/PID/task/*/schedstat`:

| Processes with an autogroup nice value of -15 | Longest probe | Unanswered | Stale |
|---|---|---|---|
| None | 34 s | 217 of 2,202 | 171 |
| The config replicas and etcd | 28 s | 122 of 2,067 | 74 |
| Only the drill | 1.2 s | 0 of 1,514 | 0 |

Each node starts its own session, and Linux divides the processor equally among sessions. So all threads of the drill
together got the share of one server, 3 to 5% of a core, and waited 90% of the time. A late probe then hedged, which
costs threads and TLS handshakes, and delayed its successors, whose wait counts as latency. The leader waited for a
core 80% of the time in the last run too, and answered in time.

## The p99 of an election stays above 200 ms

In `leader-partition` the reads wait for the new leader: p99 was 323 ms with 60 servers, and 1.14 s with 900. A follower
could answer them at once. But to meet 200 ms, the client must take that answer whenever the leader is about 150 ms
late, and a working leader in a storm of the full zone took up to 827 ms. `catena status` would then say `UNKNOWN`
when it is needed most, and scripts would get exit status 3 without any fault of the service. So this was not built.

## Reads of uncommitted changes

The leader answered reads from its working state. The independent check saw a quota in 25 confirmed answers, and then
the older one from the successor, because the leader had lost etcd before the commit. No acknowledged change was lost.

| Option | Verdict |
|---|---|
| Hold each answer until the commits before it have ended | Reads would again wait for a slow etcd, and miss the 2 s |
| Mark the answer as stale while any change is uncommitted | A busy zone always has one |
| Read names, specs, tenants, modes and settings from the committed state, and add the leader's view of health | Chosen |

Counting a tenant's committed volumes on each request would visit all 60,000, so the committed state keeps the totals.
An error such as "already exists" can also come from an uncommitted change, so errors now wait for a commit as
successes do. That includes invalid requests, which would not need to.
