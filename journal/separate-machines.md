# First runs on separate machines

The figures are in `docs/scale.md`.

- **The network, not the disk, sets the latency there.** A write is four hops, so two round trips of
  3 ms, against 0.4 ms for the flush. At 8,000 requests/s the tunnel's two processes took 0.7 to 0.9
  of a core on each host, about as much as its five storage servers together.
- **Fewer messages were considered and not built.** A lone write costs eight. Delaying the two commit
  messages to batch them gains nothing at the zone's rate: 1,333 writes/s over 64 neighbours is one
  per neighbour every 48 ms, and the delay would hold back space credit.
- **A slow disk was not evicted.** The rule waited for one sync older than 2 s. A disk at 20
  operations/s takes about 1 s for each, so volumes on it saw 1 to 2 s per write for the whole 40 s.
  The detector was changed afterwards (`config-failure-detection.md`), and the new rule has run only
  in the simulator.
- **Packet loss shows as a p99 of about 200 ms,** which matches TCP's minimum retransmission timeout.
  It caused no stall of the length that a failure detection takes.
- **900 servers on 32 machines stalled for 52 s after a 22 s cut,** where the same server count on one
  machine resumes within 3 s. The cause is not established. The evidence: the leader declared only 294
  timeouts for 288 cut servers, but issued 1,952 hold-downs for "cannot reach its chain neighbors", some to
  servers outside the cut. One host outside the cut had a load average of 17 on 8 cores, 10,335 SYN
  retransmissions and 4,092 connections aborted on timeout. The hypothesis is a loop: reconnection attempts
  and TLS handshakes of 36 servers saturate the host's tunnel, healthy connections then time out, pings go
  unanswered, and the link-failure rule evicts healthy servers, whose new chains need more connections. That
  would violate I8 and I9. To try first: a zone-wide rate limit on link evictions, suspended during a
  correlated fault, and a per-process limit on connection attempts.
- **Not run:** 100 machines, the full zone, capped links, and a build without the flush. For the full
  zone `catena drill` also needs a mode in which many client machines each record their own volumes
  and the records are merged; its operator mode drives all volumes from one machine.
