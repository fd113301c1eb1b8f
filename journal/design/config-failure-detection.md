# Failure detection

## Problem

I/O must resume within 0.7 s of a crash and 2 s of a pause, but overload must evict nobody, and a
partial partition must end in a chain that works and stays.

## Two independent conditions

A member leaves a chain only if I/O waits on that chain *and* there is evidence against the member.
Either alone is wrong. Missing heartbeats alone would reconfigure every chain of a server that only
the leader cannot hear. Waiting I/O alone is overload. With both, a wrong verdict about a server
costs nothing while its chains make progress, so the timeout can be short.

## Failed links

Members report the members that do not answer their pings. If the leader hears both ends, it must
choose one. It takes the member with the most failed links inside the chain, and then the one with
the most in the zone. The first choice can be wrong, because only one link may be known yet. The
next stall adds a second link to the real culprit, so the choice converges.

**What failed.** With one link blocked for 300 s in the simulator, the first version made 233 chain
changes, and the longest stall was 8.7 s. The evicted server was readmitted after 4 s. Its Prepare
failed after 1 s because it could not reach the source, the leader repaired the sealed chain, and the
scheduler saw a new epoch, reset its backoff and tried again. The chain was sealed most of the time.
A joining server whose Prepare fails on a confirmed link is now evicted again, with a doubled
hold-down. The same run makes fewer than 20 changes, with no stall of 5 s.

## Slow disks

**First version:** evict a member whose oldest unfinished sync is older than 2 s. On real machines a
disk capped at 20 IOPS, with writes of 0.5 to 3 s, stayed in its chains for the whole 40 s test.
The server probes its disk once per heartbeat, and few probes lasted 2 s.

**Now:** a moving average of how often a heartbeat finds the probe unfinished. A member is slow at
20%, if every other member of the chain is below an eighth of its value. The comparison is what
separates a fault from load: the members persist the same records. In the simulator a disk with
400 ms per request leaves its chain within 8 s, and 900 ms on all three members evicts none.
The threshold began at 35%. That was too close to what a 400 ms disk reaches under a light load, and
after a change to the store its eviction took over 8 s. The average now has a longer memory,
so that a hung disk still takes seven heartbeats.

An evicted server has no writes, so its probes say little. The only test is to readmit it, which
stalls I/O again. The hold-down therefore doubles up to 128 s. Moving its replicas away
automatically was rejected: one wrong verdict would copy terabytes. `catena status` suggested the
drain instead. The full zone reversed that decision (`slow-servers.md`).

## Heartbeats are not enough

After a partition healed, a drill showed stalls of 14 s. The leader had timed out its bulk
connection to a server, the server still held the half-open socket, and heartbeats worked on their
own connection. The leader took the server for reachable, sealed working chains, and waited for a
report that could not come. A registered server now counts as heard only while its bulk connection
exists, and the leader opens that connection itself.

## A leader that reaches etcd but no servers

Its commits succeed, so no follower campaigned. A follower that campaigns on its own evidence would break
the lease that each commit gives the leader, so the leader decides. Servers without a leader send their
heartbeats to every replica, and followers report how many they hear. The leader yields to a count of more
than twice its own; a plain majority would depose a leader that misses some heartbeats under load. One
that hears nobody yields too, ever more rarely, since it may be the only process left. It then does not
campaign for 5 s, or it would win again at once.

One early `leader-partition` drill elected no leader. Its logs were not kept, and it did not recur.

## Both ends of a failed link took turns

With a one-way partition between two members, the accused end was evicted. After it rejoined, the other
end was the accused one, and each had its own short hold-down: 20 chain changes in 300 s. The end that was
evicted before now leaves again.

## A closed heartbeat connection is no evidence against a chain

A member was dropped if its heartbeat connection had closed and its volume had any stall report of the last
1.5 s. The independent check reset 2% of the leader's packets on a busy machine. Requests of 150 ms then
counted as stalls, working chains lost members, and their changes waited 1.4 s for commands that the same
resets had lost. The closed connection no longer counts by itself. After a crash the gateway names the
member, because its own connection closes too.
