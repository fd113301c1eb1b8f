# A suspended host answered a read from an expired lease

**Found by** code review. The documents listed it as an assumption.

**How it showed.** A tail and a gateway are stopped together with their clocks, as in a suspension or when a hypervisor pauses
their host. The chain drops the tail, and a guest writes. The two resume before their network does, and a reader gets the old block.

**Cause.** A read relied on time alone for the proof that its epoch was still active.

**First fix.** Leases were measured on `CLOCK_MONOTONIC`, which does not count a suspension. `TimePoint` is now on
`CLOCK_BOOTTIME`. A second clock for read leases alone would have left out grants and the leader's leases. That did nothing
for a hypervisor, which can stop all clocks of its guest, nor for a drift of over 5%.

**Options for the rest.**

- The gateway checks the lease on its own clock too. That fails when both run on the paused host, which is the test's case.
- Detect the pause. A read that arrives after a pause looks exactly like one without it, so only a message can tell.
- Ask the other members during each read. We had left this out, believing that it replaces the lease protocol. It does not.

**Fix.** A read is answered only under leases that were requested after it arrived. A member grants none once it is sealed, and
any single member can be the witness of the next epoch, so all must grant. The epoch was then active at an instant of the read,
whatever the clocks did. The request's time, which the grant has always echoed, now strictly increases and identifies the round,
so the messages are unchanged and a member of 0.2.0 can grant. One round for each gateway and volume is in flight, beside the
disk read, and the reads that arrive meanwhile share the next.

The expiry stays. It keeps a removed server from answering a slow read that began before its removal, and a reader of 0.2.0
depends on the wait for it.

Any answered read used to count as progress of the wait for leases. With a round for each read, a busy gateway could have hidden
another's lost request for ever, so progress is now that of the oldest read.

**The same mistake elsewhere.** The config leader answered admin requests as current for 360 ms after each commit. Paused with
its clock and deposed, it said that a live volume does not exist. It now waits for a commit that starts after the request,
which costs every command one commit of etcd. A linearizable read would write nothing, but waits for the same syncs and needs a
second path. An independent tester (a model) then got 503 for 22 of 34 requests with flushes of 400 ms, instead of 2. Within
360 ms of a commit, the followers' confirmation therefore suffices too (`test_confirmation_by_followers.py`). Grants and the lookup of a name still rely on time. A late grant exceeds a budget, and a late lookup reaches a
deleted volume, whose requests fail.

**Cost.** Four small messages for each round. A read waits for the slowest member, and for a failed one until it is dropped, as
a write does. [cost-of-the-fixes.md](../reports/cost-of-the-fixes.md) has the figures. An independent tester (a model) dropped 3% of the
head's packets under a single reader at depth 1. Its p99 rose from 2 to 90 ms, and the head stayed in the chain. We presume that
TCP repairs the loss of a lone packet only when the next one follows. A stale read is worse, so the fix stays.

One confirmation instead of all would avoid that wait, but is unsafe: the reader and the member that confirms can both be cut off
while a third continues with a new server. Spin finds that stale read in `leases.pml` with `ONE_GRANT_SUFFICES`. It needs four
servers; with three, every new chain contains one of the two, and the first attempt found nothing. The unchanged model has no
violation with four (6.3 million states, with a deeper search than `check.py` allows).
`SaturatedLinkTest.KnownIssueEachReadWaitsForTheOtherMembers` asserts the wait.

**Tests.** `test_suspended_host.py` sets the clocks back through a preloaded library; no real host was suspended.
`LeaseTest.RemovedServerAnswersNoReadAfterAPauseOfItsClock` is the same case in the simulator.
