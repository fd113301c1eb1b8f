# `status` promised a heal for volumes that wait for the operator

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** After a power loss with one server missing, `status` printed a heal deadline and "new copies start in 9m55s". No copy started, the deadline was missed, and `recovery_slow` blamed a healthy server.

**Cause.** The scheduler saw two reachable full replicas, and did not know that the leader refuses each change until `server skip`.

**Fix.** Once a second it asks for the volumes that wait for witnesses or for a confirmation after a rebuild. The deadline and the measured rate exclude them, and `volumes_awaiting_operator` counts them.
The deadline is computed again when one is resumed, because its heal starts only then.

**Option.** Every blocker with a command would include a member's refusal for lack of space, which the next retry may end. Each would then move the deadline.

**Cost.** One pass over the blockers a second. The count lags by up to a second.

**Test.** `test_heal_deadline_of_volumes_that_await_the_operator.py`.
