# Two limits were reached without a clear answer

**Found by** a run with 8,000 tenants, and by requests at and beyond the documented limits.

The run had 16 servers of 1 GiB on one busy machine. Each tenant had a token, a credential and a volume, and took three nightly snapshots with its own token, 64 tenants at a time.
No answered attempt took over 1.2 s, no status over 0.4 s, and the leader used 138 MiB. After the leader was killed, a change succeeded in 0.8 s. In a second run all 8,000 snapshots
succeeded with a server down, and so did the revocation of every credential and the deletion of every volume and tenant, each within 1.3 s. The limits of names, sizes, labels,
snapshots, clone depth, credentials of a tenant, tokens and request headers each held at their number, and were refused at once beyond it.

| How it showed | Cause | Fix |
|---|---|---|
| 2,205 nightly snapshots were refused for lack of replica slots, and `status` was OK | Snapshots stop 8 slots before the last, and the warning began only at the last | Both use one constant |
| A client that sent a body over 64 KiB got a reset instead of 413 | The server closed the socket with unread input | It discards the input for up to 5 s first |

`snapshot_space` could also advise `snapshot list` for a deleted volume, which that command refuses. It now names the clones as the remedy (no test).

**Cost.** A refused connection stays open for up to 5 s, within the limit on connections.

**Tests.** `test_reported_limits.py`.
