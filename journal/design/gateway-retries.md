# Holding guest I/O through faults

QEMU never retries an NBD error, so the gateway must retry for ever. That makes it the obvious source
of a retry storm. Unless a figure is given, the options here were compared by counterexample.

## Resending to a chain

| Option | Why not |
|---|---|
| A timer per request | Two timer operations on every write, and after a stall a whole window expires together |
| A timer per volume | A typical volume has one write at a time, so it is still a timer per write |
| Resending the window on a timeout | Under overload every request is sent twice, which sustains the overload |

The gateway has one 50 ms tick that visits only the volumes with unanswered messages. A timeout
resends one message as a probe, on the next route. When a resent message is answered, the overdue ones
that were sent before it follow. The timeout is three times the smoothed latency, between 0.3 and 3 s,
so that a slow chain causes no probes. Only evidence of loss resends everything at once: a new epoch
or a closed connection. A server's silence is counted in unanswered pings rather than in time, so a
gateway that was itself paused accuses nobody.

## Late writes that fencing does not cover

- **Unread bytes in a closed socket.** Draining the writes that were sent to the chain is not enough.
  Under backpressure the old connection's socket still holds writes that the gateway has not read,
  and they would run after the new connection's. A new connection therefore polls the volume's other
  sockets for a hangup, and waits until those connections are finished.
- **A close that cannot be seen.** That poll alone was wrong for TCP, which its test showed only on a
  loaded machine: the FIN waits in the client's kernel behind the unread writes. After a keepalive
  timeout it never arrives at all. So a new connection's first write also waits until each earlier
  connection has no backlog, or has read 16 MiB more, and then until their writes have finished.
  The byte limit lets a second client join one that is always backlogged. Reads do not wait.
- **A second copy of a failed write.** A resent write can get `ENOSPC` while its other copy is still
  in transit. Later writes wait until they can carry a watermark that rejects that copy.
- **A late success of opening the session.** After a version mismatch the gateway picks a new token.
  With the same token, the first attempt's success would start the writes, and the second attempt
  would then reset their request numbers.

## A retry loop that was built anyway

The first config client left a replica after 800 ms without a reply and repeated its subscriptions at
the next one. That passed every small test. In a partition drill with 900 servers and 60,000 volumes,
the leader once took longer than that. Each gateway moved its 7,500 subscriptions to a follower, was
pointed back to the leader and moved them again, several times a second for 25 s. The leader spent its
time adding and removing subscriptions, and stall reports and new epochs were lost. The failure path
cost thousands of times more than the request that had timed out.

Now any update counts as a sign of life. A slow or leaderless replica only triggers an empty request
to another one, which names the leader and forwards the stall reports. Subscriptions move when that
answer shows a better replica, or after total silence for 2 s, a limit that doubles with each move.

## Growth

QEMU learns a new size only by reconnecting. Closing the connections on every resize would fail the
clients that never reconnect, such as fio and libnbd programs, and NBD does not tell the two kinds
apart. So closing them is the explicit `volume resize --reconnect`.
