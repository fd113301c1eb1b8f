# Bandwidth grants

## Problem

Recovery must stay within the zone, rack and server budgets in every window of 1 s, and must use 90%
of them. The work ranges from one copy of 1 TB to 38,000 catch-ups of a few blocks each.

## Bursts count against the budget

The initial design keeps the sum of the granted rates within the budget. That is not enough: each
source's token bucket holds a burst of at least one block, and 1,000 grants of 4 KiB/s can send
twice their rate in one second.

Charging each grant its rate plus its burst is still wrong. A window contains the bursts of the
grants that were valid when it began, and the rates of those that replace them; many small grants
followed by a few large ones exceed the budget. An account therefore keeps its rates plus the
highest sum of bursts of the last second within the budget (`BudgetAccountTest`). Holding each
finished grant's burst for a second would also be correct, but 800 grants a second would then
withhold 3.2 MiB/s, a fifth of the budget of the large drills.

A rate is raised on renewal but never lowered, because a source can miss a message. A new leader
grants nothing for 4 s: 3 s for its predecessor's grants to expire, and 1 s for their bursts.

## The rate of a grant

A grant of rate r for s bytes occupies r plus one block of the budget, for s/r plus the time d of
its delivery and report. The product is lowest at r = sqrt(s x 4 KiB / d), with d taken as 100 ms.
Large copies get at least s / 4 s, and a budget that nothing waits for goes to the running grants.

Flow simulation: 900 servers, 60,000 volumes, a cut of 30% for 90 s, 427 MiB missed, 16 MiB/s.
Time until every volume is healthy, which includes the chain changes:

| Rate of a new grant | Delivery 20 ms | Delivery 80 ms |
|---|---|---|
| The whole server budget | 41.5 s | 67.2 s |
| s / 2 s, at least 160 KiB/s (the lowest rate whose burst is 2.5%) | 38.2 s | 50.3 s |
| s / 2 s, at least 4 KiB/s | 39.4 s | 40.8 s |
| Square root (chosen) | 35.2 s | 37.8 s |

Catch-ups of about 12 KiB thus use 71 to 76% of the budget, and copies of 150 KiB or more over 90%.
A byte limit in each grant would close the rest, but needs a second kind of accounting beside the
rates, and was not built.

A replica's missing bytes are an upper bound, since it cannot know how many missed writes overwrote
each other. The scheduler scales them by the ratio that recent catch-ups had.

## Releasing a grant

At first a cancelled or failed grant kept its budget until it expired, for fear that a renewal in
transit would restart it. In the drill `return` that idled the budget for 3 s after each return.
The destination pulls the data and never resumes a grant that it has ended, so its final report now
releases the budget. Only a grant whose destination is silent is held until it expires.

## Admitting new copies late

A new copy is placed only when the bandwidth for it is at most 2 s away. The guess was that this
shortens the heal, because the destination is chosen with current knowledge. It does not: at real
size, admitting everything at once healed the loss of a rack in 1 h 19 min either way, and 5% of
the servers in 1 h 55 min instead of 1 h 53 min. It stays because it bounds the partial members that
must be dropped and deleted again when a server returns.

## The cost of the drift margin

Senders pace at the rate divided by 1.05, so that a fast clock cannot exceed the budget. The drill `loss`
used 91.7% of the zone's budget before that and 84.7% after it, with volumes of 140 KiB. With 3.6 MiB it
used 89.2%, and 86.8% on a busy machine. Margin and burst together cap the use at 93%. The target of 90%
would need a smaller assumed drift, which was not traded against the budget's guarantee.

## From 85% to 90%

The margin stayed, because all clocks of a zone can be fast together, and no measurement inside it shows
that. With the replies' headers it caps the use at about 94.5%. The rest was found in a rate for each
second of the drill `loss` with 100 servers, one run for each row:

| Change | Use while copies queue | Over the four heals |
|---|---|---|
| Before | 88.5% | 85.1% |
| A finished grant's bandwidth is reassigned at once instead of at the next tick of 20 ms. The overhead d is measured, 2 ms here, so grants are faster and fewer. The burst is 10 ms of the rate instead of 25 ms | 92%, falling to 88.5% | 85.9% |
| Remainders of a budget first raise running grants | 92.7% | |
| A destination accepts a new copy down to 7.5% free | 92.7% | 90.2%; 88.9% in a second run |

The fall in the second row was first blamed on the estimate of d. It came from added servers, whose own
budgets bind: each remainder became a slow grant with a burst of its own, and their number doubled.

The last row concerns the end of a heal that runs out of space. Tenants allocate a few blocks between a
copy's placement and its grant, so servers refused their last copy, and the budget idled through four
retries. Giving a refused copy up at once was worse, 78.9%: volumes reached the backoff of 16 s for
repeated new copies.

What remains is the time in which every unhealthy volume is blocked on space, and a few small replicas
move to make room. The check counts it as time with work. The drill also prints the use without it.

Not built: grants with a byte limit, which a source could send at once. They reach 1 / (1 + lifetime in
seconds) of the budget, which is less than now for any copy that is paced.

## Fewer messages for slow copies

On separate machines, whose network is limited by packets, catch-ups of about 400 KiB raised the survivors'
packet rate by a quarter. Their rate was under 200 KiB/s and their burst one block, so each block was a
message and a sync. A copy of 288 KiB or more now gets a burst of a 24th of its size, up to 64 KiB, and the
square-root rule raises its rate to match. By that rule a copy of 400 KiB sends three blocks per message,
and at d = 100 ms wastes 13% of its share instead of 7%. The gain on such a network was not measured alone.
