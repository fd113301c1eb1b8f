# Structure of the recovery scheduler, placement and the heal deadline

## One plan per volume

The initial design asks for one pure function from the cluster's state to grants. A pass over 60,000
volumes takes tens of milliseconds and would run fifty times a second. Instead `plan_volume` is a
pure function of one volume, and a volume is planned again when it or one of its servers changes,
at most 2,000 per call. The plan ranks the reachable replicas by the bytes that they lack and takes
the best three. Rejoin, a returning server against a new copy, drain and rebalance all follow from
that ranking, and a new leader needs no state but the records and the servers' inventories.

Only a replica that was dropped as a full member may displace a partial member. Members and retained
replicas estimate their missing bytes differently, so two partial replicas could otherwise displace
each other for ever.

Returning replicas join and the temporary member leaves in one chain change. It stays retained until
two members are full, so its writes still have a second holder.

The deterministic simulator found four faults that the flow simulation could not:

| Fault | Fix |
|---|---|
| A replica whose delete order was withdrawn was forgotten and leaked | It stays known as unrecorded |
| Partial holders at the space reserve could never be merged, even with added servers | A merge that keeps failing gets a new member |
| A replica without room to catch up was not used as the second member of a stalled volume | It joins as a temporary member |
| Small scrubs overtook a large one for ever | Scrubs start in order |

## Correlated faults

With the plain rule, the last servers to return from a cut of 20 minutes would be replaced at once,
because the fault stops being correlated when they are already past the ordinary delay. They get a
new ordinary hold-down from the end of the correlation. One server alone is never a correlated
fault, or every failure in a cluster of fewer than ten would wait an hour.

## Neighbors

Placement samples eight random servers, eight neighbors of the first member, and the common
neighbors of the first two. A link beyond the limit is a cost and not a refusal, because an added
server could otherwise get no replica. Flow simulation, 900 servers, 60,000 volumes of about 10 GiB:

| Limit | Most neighbors | Distinct sets of three servers | Usage of servers | Heal after one loss |
|---|---|---|---|---|
| 16 | 17 | 3,528 | 84.6 to 85.7% | 858 s |
| 32 | 33 | 10,721 | 84.6 to 85.4% | 536 s |
| 64 (chosen) | 65 | 35,063 | 84.8 to 85.2% | 313 s |
| 128 | 129 | 55,375 | 84.8 to 85.2% | 298 s |
| none | 195 | 57,661 | 84.8 to 85.2% | 250 s |

The chance that three simultaneous losses destroy a volume is proportional to the number of sets.
Below 64 the heal slows down in proportion; above it there is little to gain.

## Making room

At 85% usage a server has 183 GB above the floor, and the largest volumes fit nowhere. Without moves
that make room, the loss of one server, one rack and 5% of the servers left 1, 5 and 36 volumes
blocked; with them none.

The moves first had the lowest urgency, like any move of a healthy volume. A large volume with one
copy then waited for every third copy in the zone: after a loss of 5%, two seeds needed 1 h 38 min
and 1 h 47 min until every volume had two copies. With the blocked volume's urgency they need 30 and
36 minutes. In both seeds one volume also stayed blocked, because the same server, whose replicas
could not move, was chosen again and again. Such a server is now skipped for ten minutes.

## The heal deadline

The initial formula is 30 s plus the hold-down plus 1.25 times the time at the binding budget. It
treats the work as divisible. One copy has one source, and the largest starts last, both because
small copies go first and because it needs room. The time of the largest copy is therefore added.

| Real size, default budgets | Heal | Initial formula | With the largest copy |
|---|---|---|---|
| One server lost | 40 min 8 s | 40 min 25 s | 1 h 3 min |
| One rack lost | 1 h 20 min | 47 min, missed | 1 h 30 min |
| 5% lost | 1 h 53 min | 1 h 37 min, missed | 2 h 17 min |

The chain changes in flight count as one more budget, at 0.5 s each.

## A destination that keeps refusing

A server counts the space credit of its chains as used, and the scheduler does not know it. With 200
replicas on a store of 8 MiB that is a tenth of the capacity. In a drill with the reflex policy the
scheduler kept choosing such servers, gave each copy up after four refusals and chose the next one:
12,561 new copies for 4,000 volumes, 65 times the missed bytes, and volumes with more than a dozen
retained replicas. A server that refuses a copy now gets no new one for 10 s, which alone gave 4,055
copies and 9 times the missed bytes. Except under the reflex policy, a volume that has needed more
than three new copies since it was last healthy also waits 16 to 256 s before each further one.

## Heads, tails and racks after a fault

A returning replica joins as a partial member, so at the tail, and stayed there: its server then served
all reads of its volumes. Restoring each volume's old order would need that order in the record. Instead
a server with over 15% more than its share of a role gets chains reordered, each to the order with the
lowest sum of squared excesses. That sum only falls, so the reordering ends, which a test checks. It
starts a minute after the return, because it stalls each volume once more.

A cursor over the volumes finds replicas that share a rack, and moves them like any other rebalancing.
