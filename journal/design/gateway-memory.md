# Bounding a gateway's memory

## Problem

The only bound was per connection: 8 MiB and one more request of up to 32 MiB. A volume may have 128 connections,
and nothing limited the volumes. One local gateway, peak resident memory, after one transfer of 32 MiB had raised
it to 50 MiB:

| Clients of one volume | `f22f599` | `12e616d` |
|---|---|---|
| 33 that each send a 32 MiB write without its last byte | 1,075 MiB | 52 MiB |
| 100 that send large reads and read no reply | 2,972 MiB | 53 MiB |

## Options

| Option | Verdict |
|---|---|
| Stream requests in pieces, so that none needs 32 MiB | A simple reply states its error before its data, so a damaged block in a late piece could only close the connection. Rejected. |
| Reserve memory as the payload arrives | Several half-received writes can each wait for the others' memory. Rejected. |
| Reserve the whole request first | Chosen. A holder never waits for more. |
| One budget for the process | A lock or two atomic operations per request, and wake-ups between threads. Rejected: each thread has its own, and the process has their sum. |
| Fixed limits only | Two stalled volumes stop their tenant's others, and a host often has one tenant. A chain that waits out a fault is such a volume too. |
| A guarantee for each volume | 7,500 volumes times a useful guarantee is no bound. |
| A consumer may hold a fraction of what is free | It decays geometrically, so one that holds little always fits. But a 32 MiB request starves beside steady small ones. |

The last two ideas became two separate pools, beside 64 KiB for each connection. Requests in the share pool do not count
against the queued pool, which admits in order of arrival and whatever the size, so nothing starves.

Waiting alone would let a stalled client hold the queued pool for ever. A plain timeout would disconnect a paused
virtual machine for no gain, and cut off a slow link in the middle of each large write. So a connection is closed only
while another one without any memory waits for the same pool, and only if it moves less than 1 MiB in 10 s.

## Memory that the lengths of requests do not show

These came from reading the code, and were not measured.

- A 512-byte payload is a slice of a receive buffer of up to 256 KiB. A write is charged for the bytes since the previous write.
- A 4 KiB read reply is a slice of a buffer that holds other volumes' replies. It is copied while the socket is full.
- Bytes that arrive one at a time cost an allocation each, and short TLS records a buffer 23 times their size. They are merged.
- A stream read its socket again after each pause, even if it had parsed almost none of its input.
- The fragments of a closed connection pin its whole payload until the chain answers. The reservation lives as long as they do.
- A negotiation held 256 KiB of input without any credential, 4,096 times per thread, and a list of volumes several MiB.
  Refusing new negotiations at the limit also let idle sockets lock out every client, so the oldest is closed instead.
