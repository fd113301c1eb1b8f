# Overload of the config service

## Problem

Offered ten times its capacity, the leader must keep 80% of its goodput, answer the operator, and be
normal 5 s after the overload ends.

`config_overload` sends lookups on eight connections in an open loop and ignores every retry-after,
which no gateway does. Goodput counts the answers within 2 s. One run per row, on a shared machine.

| Version | Names per request | Peak | Goodput at 10x | p99 at 10x | 5 s afterwards |
|---|---|---|---|---|---|
| One bounded queue; a retry-after for each excess request | 64 | 11,100/s | 7,000 and 6,100/s | 1,040 ms | Normal |
| | 1 | 496,000/s | 95,000/s, then 0 | 5.6 s | Still 0, with a p99 of 12 s |
| Bounded per sender; one retry-after | 64 | 10,000/s | 10,900 and 12,300/s | 195 ms | Normal |
| | 1 | 437,000/s | 376,000 and 385,000/s | 88 ms | Normal |

The operator's status request took at most 88 ms in every run.

## What went wrong

The guess was that a bounded queue with explicit rejection is enough. It is not when rejecting costs
as much as answering. Parsing a one-name request and sending its retry-after was about as expensive
as the lookup. The leader fell behind on reading, and the backlog moved into the senders' queues,
where it has no bound and no arrival time. Every request that the leader then answered was seconds
old, and the state outlasted the overload.

## Decision

A sender whose share of the queue is full gets one retry-after. Whatever it sends during the
shortest possible retry-after, while its share is still full, is dropped unparsed. A caller that obeys the
protocol never sees a difference. The bound per sender also keeps one flooding gateway from taking
the others' room, and it keeps the queue, and so the latency, short.

Closing the connection instead was rejected: it discards the gateway's subscriptions, and
subscribing again is the most expensive request.

## The client's share of the machine

After the leader's peak had doubled to 23,000 requests/s, two of three runs on an idle machine kept only
56% and 50% of it. The guess was the cost of discarding 230,000 requests a second, but receiving was 3%
of a profile at 147,000. The time per answer varied instead, also without overload: one run's peak was 13,900. With
the replicas on two cores and the client on eight others, the same leader kept 96% to 113%. The client's
eight busy threads probably shared physical cores with the leader; the virtual machine hides that.

## The product's share

With the sockets on a thread of their own, the question was measured again, on 12 cores that the replicas and
the client shared unpinned. `/proc/PID/task/*/schedstat` showed that the leader's threads waited for a core at
most 2% of the time at ten times the peak, so the guest's scheduler is not the cause. The host may be: the
same saturated thread answered 30,500 and 39,100 requests a second in consecutive phases.

One part was the product's. Every excess request crossed to the leader's thread, with two copies and a
callback, only to be dropped there. With one-name lookups that brought the first collapse back.

| Version | Goodput at 10x in the worse 5 s, 64 names | One name |
|---|---|---|
| Dropped on the leader's thread | 66% | 0, and still 0 afterwards |
| Dropped on the I/O thread while 64 KiB of the sender's requests wait | 89% | 72% |
| The same, without reading the clock for each request | 87%, 76% | 75%, 84% |
| 16 KiB | 107%, 142%, 112% | 86% |

Each figure is one run. Figures over 100% show the machine's variation, and that the peak is measured only
at doubling rates. The limit applies only to a sender that has ignored a retry-after, and lapses after 2 s.
A sender that outruns even the I/O thread would still build a backlog on its own side.

## Is one limit enough?

A flood is limited twice, in the lane and on the I/O thread. The lane alone fails, as the table above shows. The I/O
thread alone, set at a sender's first overflow, saves about ten lines. Two alternating runs of each, on 8 cores of
an otherwise idle virtual machine:

| At ten times the peak | Both | Only the I/O thread |
|---|---|---|
| Goodput in the worse 5 s, 64 names | 101%, 108% | 83%, 87% |
| The same, one name | 94%, 103% | 97%, 96% |
| p99, one name | 88, 116 ms | 138, 268 ms |
| Retry-afters a second | Under 80 | 19,000 to 51,000 |

That leaves 3 points of margin to the target of 80%, so both stay.
