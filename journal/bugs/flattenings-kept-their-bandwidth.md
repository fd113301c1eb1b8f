# Flattenings stopped each other, and filled the reserve

**Found by** independent testers of the clones and of the limits (models).

**How it showed.** 70 flattenings, started from the newest, all stopped for good on an idle cluster. 64 clones of a stalled image, or four on the same
servers, kept a healthy one from starting, and `status` named none of them. On 64 MiB servers a flattening went through the 5% reserve.

**Cause.** The leader visited only the 64 lowest ids, and only a visit released a reservation. A step that timed out reserved again at once. The check of space
used the last heartbeat, without the steps since then. Code review added that the rate ignored `host_bandwidth`, so a small one was never available.

**Fix.**
- Reservations are a table of their own, and each expires by time. The visits go round all flattenings.
- A clone gets bandwidth only after a step has succeeded. Until then its steps may copy nothing, and are repeated with backoff. Every wait has a reason in `status`.
- `FillLedger` charges each step to the clone's servers until a later heartbeat, and limits it to the space above the reserve.

**Options.** Skipping the clones of volumes that the leader knows to be unavailable misses a gateway that is cut off, and stops a clone that no longer needs its parent.
Having the members refuse a fill was not built: a guest's write of a sector uses the same operation and may use the reserve, and the head learns
of the other members' space only with their next commit message. So the reserve rests on the leader's account, and a new leader does not know the last second's steps of the old one.
That [did not suffice](late-flatten-steps.md), and the members now refuse.

**Cost.** One more round trip at the start of a flattening. Large numbers of them advance together instead of 64 at a time.

**Tests.** `sim/cluster/flattening_test.cc`. Each random seed with space now requires that every flattening ends and returns its bandwidth (`sim/campaign/clone_check.cc`).
