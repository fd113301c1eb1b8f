# The scheduler waited for ever for a slow server

**Found by** the capacity simulator (`short-of-cpu`), and code review.

**How it showed.** Two of eight servers were slow, and no automatic drain applied. Half of the volumes stayed at two copies, and
the chains that had held both servers kept one of them and stayed slow, without end.

**Cause.** The retained replica of a held-down server is awaited until the server's outage is overdue. A slow server sends
heartbeats, so it has no outage. Only the automatic drain ended the wait, and that has limits on purpose: two racks, an eighth of
the servers, and a zone of which at most a fifth is impaired.

**Fix.** A server that has been reachable and held down for the time after which an unreachable one is replaced is no longer
awaited. The new copy gives the chain two other full members, so the second slow member leaves, and is replaced in turn. The heal
deadline and `volume explain` include that time.

**Rejected.** Starting an outage at the hold-down: one slow and one dead server would be a correlated fault in a zone of under 20,
and the dead one would wait an hour. A short restart of the slow server would also replace the replicas of its idle volumes.
Copying at once for a chain with two slow members: verdicts come after 40 ms and are sometimes wrong, and each would copy volumes.

**Cost.** Copies are made for a server that is slow for over 10 minutes even if `automatic_drain` is false. Until then the chains stay
slow, which `TwoSlowHostsStayInTheirChains` still shows.

**Test.** `SlowServersThatAreNotDrainedAreReplacedLikeUnreachableOnes` in `src/config/automatic_drain_test.cc`.
