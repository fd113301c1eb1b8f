# Gateway threads, and which member serves reads

All figures: tmpfs, 6 servers, a Unix socket, 4 KiB requests, blocking loops, one shared 32-core
machine with a load average near 25 from other work. Variants ran alternately; ranges cover three
runs.

## One thread or several

One thread spends 3 to 4.5 µs per request at saturation, about 70% of it in the kernel: waking the
peer (17 to 24% of samples), two socket copies (10%) and the TCP and Unix socket code. CRC32C takes
3%, and `malloc` and `free` 5 to 7%, so the `std::map` and `std::list` nodes per request were left
alone. One thread therefore cannot reach 430,000 reads/s, however the user-space code is tuned.

Each thread has its own loop, transport and volumes, chosen by the CRC32C of the name, so the data
path has no lock. The name is known only in the middle of the negotiation, possibly inside TLS. So
the whole negotiation moves: the socket, its buffered bytes, the TLS session and the unanswered
option are posted to the owning thread, which continues as if it had read the option itself.

| Threads | Reads/s | Writes/s | Gateway CPU per read, µs | Per write, µs |
|---|---|---|---|---|
| 1 | 225-301k | 134-166k | 3.1-3.8 | 4.0-4.4 |
| 2 | 338-375k | 97-191k | 3.4-4.5 | 4.8-5.7 |
| 4 | 378-458k | 170-197k | 3.6-4.0 | 4.5-5.4 |
| 8 | 479-489k | 177-200k | 4.2-4.5 | 5.4-5.6 |

The load is 8 volumes at depth 32. Writes stop scaling at four threads, when the gateway uses one
core in total, so their limit is elsewhere. More threads mean smaller batches and more connections to
each server. Four is the compromise.

## The last full member or any

Every full member holds leases, so any may serve a read. The alternative rotated reads over the
members, one at a time or in runs of 16. It was one line in `ReadWindow::get_route`, which added
`next_request_id_ / run_length` to the route index.

| Reader, with 4 threads | 8 volumes x 32, reads/s | 1 volume x 16, reads/s | 1 volume, 30% writes, zipf | CPU per read of 1 volume, µs |
|---|---|---|---|---|
| Last full member | 378-458k | 39-54k | 42-48k | 6.1-7.6 |
| Rotating | 321-377k | 43-50k | 41-49k | 11.3-14.0 |
| Rotating in runs of 16 | 288-390k | 34-44k | 35-42k | 6.8-9.2 |

The guess was that a hot volume would gain from three servers. It does not: at QEMU's depth of 16 the
round trip is the limit, not the server, and rotation splits one batch into three system calls and
three wakeups. It would also triple the lease traffic and the cached block map. The last member
stays. Rotation could win where one volume saturates a server's own disk, which one machine cannot
show.

## Other paths

| Case | Result, one run |
|---|---|
| Attaching 10,000 volumes | 0.54 s, 5 KiB of memory each, and no measurable CPU while they are idle |
| 20,000 unbatched writes/s over 2,000 volumes | 77 µs of gateway CPU each, 75% in system calls and wakeups |
| Trim of 1 TiB with 20,000 scattered blocks | 0.9 s |
| Block status of that volume | `nbdinfo --map` 0.1 s; `qemu-img map` 20 s, because it asks for one extent per round trip |
| `nbdcopy` of 64 MiB volumes, including the connection setup | 453-537 MiB/s at 0.7 s of gateway CPU per GiB; with TLS 156-159 MiB/s at 1.5 s |

Caching block status in the gateway would speed up `qemu-img map`, but a hole that another gateway has
since written would be reported as zero, so there is no cache.
