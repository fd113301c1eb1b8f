# HTTP for the admin API, metrics and etcd

## Library

The initial design named cpp-httplib. Debian's 0.11 blocks one thread per connection, fixes its listen
backlog at 5 when it is compiled, and queues accepted connections without a bound. Metrics must cost
each of 900 processes almost nothing, and a request that waits for a commit must not hold a thread that
the operator's next request needs. prometheus-cpp's own server also has a pool of threads.

`src/http` uses Boost.Beast instead: one sleeping thread per server, replies that may come later from any
thread, limits that are checked before a body is read, and a client that can be interrupted, which a watch
needs. It costs a header-only build dependency and two slow translation units. cpp-httplib was rejected
from its interface and was not measured. prometheus-cpp only formats the text, from values that are read
on the event loop at scrape time, so the I/O path has no atomic counters.

## One description of the API

A table maps each operation of `admin.proto` to a method and a path. The server's decoder, the client's
encoder and the OpenAPI document are all derived from it by reflection, and a test calls every operation
as the document describes it. Protobuf's JSON printer writes 64-bit integers as strings, so responses use
a small converter instead. It runs on the HTTP thread, not on the loop that also handles heartbeats. The
CLI asks for binary Protobuf and parses no JSON.

A follower redirects instead of proxying, which needs no second queue. The cost is that a browser asks
for the token again after a change of leader.

## Figures

One shared 32-core machine with a load average of 35 to 60; stores on tmpfs for the large cluster.

| | Measured |
|---|---|
| `GET /v1/status` on a kept connection, from Python, 3 servers | p50 0.56 ms, p99 2.3 ms |
| `catena status`, 450 servers and 60,000 volumes | 23 to 34 ms |
| The dashboard's request there, with a new connection | 13 to 22 ms, 152 kB |
| A scrape of the leader there | 5 to 13 ms |
| `catena volume list` of 60,000 volumes, as text and as JSON | 0.9 s and 1.4 s |
| Creating and deleting them | 12.8 s and 6.8 s |
| One redraw of the dashboard with 900 synthetic servers, without a GPU | 39 to 69 ms, once a second |

## Mistakes

- The client gave up after 5 s without contact, but counted only responses as contact. Creating 60,000
  volumes therefore failed while the leader was working on it. A request that was sent now counts, and
  the timeout grows with `--count`.
- The first test of the heal-deadline metric copied 4 KiB, so the deadline could vanish before the first
  scrape. It now copies 16 MiB under a small budget.
