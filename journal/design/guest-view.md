# What guests experience, in status

**Problem.** Status counted copies. It stayed green while a host quadrupled the zone's p99, while a guest got
12,000 ENOSPC errors, and while the only gateway was dead.

## Getting the numbers to one place

| Option | Why not |
|---|---|
| Prometheus series for each volume | 60,000 volumes with histograms; the endpoint has no authentication; status could not use them |
| The CLI asks every gateway | Status and the dashboard would each need their own copy of the logic; a dead gateway looks like a timeout |
| **Gateways report with their keep-alive** (chosen) | No new message or connection, and the keep-alive doubles as the gateway's liveness |

The leader keeps each volume's latest report. It subtracts the previous report from the sums of the tenant, the
servers and the zone, and adds the new one. The sums are integers, so they return to exactly zero. A query therefore
never adds up 60,000 histograms: `top` scans five floats for each volume, in 2 ms.

I guessed 1 us for one volume's report and allowed 10,000 a second. `config_status` measured 6.7 us, which is 6.7% of
the thread that also decides chain changes. Hash maps for tenants and servers gave 5.7 us, and a bound of 4,000 a second
makes it 2.3%. The price is a period of 15 s when all 60,000 volumes are active.

The first version reported every stalled volume each second. By arithmetic, a 30% cut with 39,000 stalled volumes would
then have taken a quarter of the leader in the seconds in which it is needed most. Now only the start and the end of a
stall are reported early, and nothing is reported while the leader is backlogged; the counts wait in the gateway.

## What the first screenshot showed

- The zone's write p99 was 32 ms on an idle cluster. One volume was waiting for its bandwidth limit and made 5% of the
  requests. That would have hidden any slow host, and put the throttled volume's servers at the top of
  `top servers --sort latency`. Servers and the zone now omit the latency of throttled volumes.
- "Throttled 195%" for a server is a sum over volumes. It is now seconds per second.
- "Left to copy" stayed at 64 MiB after 12 s of copying at 0.9 MiB/s. A replica's `missing_bytes` counts every
  overwrite in its gaps. For a new copy the difference of the used bytes is the better bound.

## Verdicts without absolute latencies

The zone is slow relative to its own median of the last hour. A server is slow relative to the others. With few
servers, most of a healthy server's chains include the slow one, so medians do not separate them: with one of eight
servers stopped for 12 ms of every 13 ms, its p50 was 11.3 ms and its neighbors' 8.0 and 7.6 ms. I first compared
tenth percentiles, on the theory that a slow server has no fast writes. That named nobody in this run, since some writes
arrive while the server runs. The rule now compares each server's share of fast writes. A neighbor is named only if it always has a request
in progress, so that 10 IOPS beside 2 IOPS is not called a cause.

The baseline is lost with the leader. A slowdown that lasts for more than half of the history becomes the baseline.

## Billing

Totals in the leader's memory would restart with every election, so they are records in etcd, and a reading shows only
what is committed. GiB-hours accrue from the record's time and sizes when it is read, so an idle tenant causes no
commit. At most 200 records are written a second.

## Credentials

A gateway's thread needed 23 to 29 ms to load 12,000 credentials (779 kB), after every change. A replica now remembers
which tenants its last 1,024 changes touched, and sends those tenants: 70 bytes and about 1 us. The gateway's revision must
*equal* one in that history. "At least the oldest" would be wrong after a rollback of the store, when a gateway holds a
revision from a history that no longer exists.

## The dashboard's login

A browser's Basic dialog cannot show an error, and its password belongs to one origin, so the page could not follow
the leader. The page now holds a bearer token and reads the other replicas through CORS with the origin `*`, which never
carries stored credentials. `/` still has the status 401 without a token, with the login page as its body.

## Not checked

No build of etcd 3.5 was available, so it was not run. The flag that it lacks is now passed as an
environment variable, about which etcd only warns if it does not know it. Debian 12's libvirt 9.0 ignores
`<reconnect>`. The first run of the libvirt test ended with a paused domain, and passed once the firmware no longer
read the disk during `resize --reconnect`. The reconnect of the `<disk>` element, which needs 9.2, is untested.
