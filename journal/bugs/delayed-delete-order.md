# A returning server deleted the only intact copy of a block

**Found by** the simulator, and shown on real processes by an independent tester of the known leads (a model).

**How it showed.** A server was replaced. While its delete order waited, a block went bad on every member. The server returned and deleted its intact copy at once.

**Cause.** The [verifying read](former-copy-deleted-unverified.md) preceded the order, which could then wait for any time.

**Fix.** An order for a former copy is marked as delayed while its server is unreachable. On the return it is withdrawn, so the scheduler scrubs a member and orders the deletion again.

An age limit was rejected: no age is safe, and it would need a clock across leaders. Giving no order to an absent server would have kept such volumes among the irregular ones for the whole outage.

**Cost.** A replaced server frees its space only after one scrub of each of its volumes, under the recovery budget.

**What remains.** Damage to every member between that scrub and the deletion.

**Tests.** `DeleteOrderTest.WaitsForAnotherVerificationIfItsServerWasDown` and `test_returning_copy_is_deleted_unverified.py`.
