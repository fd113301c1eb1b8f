# Space pressure

## Problem

A thin volume that filled its servers gave their other tenants `ENOSPC` for over ten minutes in a half-empty zone.
Moves started only below 8% free, were the least urgent work, yielded to the very guests that filled the server, were
limited to one per volume in ten minutes, and did not run while any volume was unhealthy.

The goal: with tenants filling at half of a server's budget, no write fails while a move could have made room.

## When to start

A move frees its space only at its end. While V bytes are copied at the budget, tenants allocate V/2, and a server
with two replicas of 1 TB must start at 500 GB free. One with 200 small replicas could wait until a few GB.

| Option | Verdict |
|---|---|
| A fixed threshold | Too late for large replicas, and for small servers, where 8% lasts a second. A threshold that suits both moves data in every full zone |
| Always keep room for growth at half of the budget | No measurement is needed, but small stores would always be under pressure |
| Forecast from measured growth | Chosen |

The forecast is the usage, plus 10 s of each volume's growth up to its size, plus the peak of a schedule in which the
replicas leave smallest first. Growth is measured per replica, because a server's total mixes it with backfill and
deletions. Moves start above 95%, which recovery never causes by itself, so a fault in a full zone starts none.

Servers reported their replicas' usage every 5 s, which is most of a small server's time to fill. They now also report
whenever the store has grown by 1% of its capacity.

## What to move

Moving the growing volume only takes the problem elsewhere, unless the destination has much more space. So neighbors
usually leave, including empty ones, which free nothing but would get `ENOSPC` later. The growing volume ends up alone,
and status says that no server can hold it.

A move was a field of the volume, so a neighbor that shared all three servers needed three moves in a row. It is now a
field of the replica.

## During faults

Making the moves urgent was not enough. The planner kept a leaving replica until three others were full, so with one
copy in its hold-down the space was never freed. An awaited copy now counts towards the three for a move of this kind,
and two full members always remain. A volume with one reachable copy gets two new ones for that reason.

These moves are also exempt from the correlated fault's limit on new copies, since they return what they take.

## Moves that caused ENOSPC

The first version passed its own tests and then failed the drills' prefill, which fills 400 volumes on 20 servers evenly
to 85%. In 2 of 4 runs it started about 100 moves and filled a server, and about 50 writes failed. The other two started
26 and 35 moves. Every forecast passes 95% in such a fill, but not at the same moment. The first servers moved their
replicas, empty ones included, to those that had not reported their growth yet. By the time that this showed, no server
qualified as a destination.

Two conditions were added together, and 8 of 8 runs then had no move and no error. Pressure must last a tenth of the
forecast's horizon, which covers the lag between reports. And the destination must differ from the source in a measured
quantity: 10% less usage, or half the growth. Ignoring forecasts while the zone's median server grows was considered and
rejected, because it would also stop the moves to an idle 40% of the zone.

The forecast had also entered the cost of placing a new volume, which gave ENOSPC in a zone that was 60% full. New
volumes add no growth until they are written, so a whole batch went to the servers that had grown least. Three batches
of 33 volumes on 12 servers left 8 to 9, then 14 to 18, then 18 to 38 replicas on each. Only copies use the forecast now.

## Not built

- A new leader drops the partial copies of moves in progress. Recording moves would keep them, at the price of a commit
  for each.
- A server is not emptied to receive a growing volume, as it is for a blocked copy. That matters only where servers
  differ much in size.
