# Concurrent clones passed a tenant's limit of volumes

**Found by** code review, and then shown on real processes.

**How it showed.** A tenant with 990 volumes sent eight requests for ten clones each, while the head of their source paused for 0.3 s. All succeeded, and it had 1,070
volumes, where its token may reach 1,000. The first attempt, without the pause, passed.

**Cause.** The limit was checked when a request arrived. A clone then waits for its source's snapshot table, and any creation may wait for a former name, so all
eight saw the same count. The tenant's share of the replica slots was checked at the same point. The quota was not affected, because each volume checks it.

**Fix.** A creation repeats both checks in the step that creates its first volume. A tenant's request has at most 100 volumes, which that one step creates.
A reservation at the arrival was rejected: it would count a volume twice until it is active, and refuse requests that fit.

**Cost.** A second check for each creation by a tenant's token. One whose token is revoked during the wait is now refused.

**Test.** `test_concurrent_clones_exceed_volume_limit.py`.
