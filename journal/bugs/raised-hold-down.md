# A raised hold-down was reported but ignored

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Just after `replace_delay` had expired, the operator raised it, as the runbook advises. `status` said "new copies start in 59m", and they started at once.

**Cause.** A server stays overdue once it is, so that later failures, which make the fault correlated, do not stop its replacement. That flag also ignored the settings, while the report read them.

**Fix.** When either delay rises, each overdue server is judged again, as one of the unreachable servers.

**Rejected.** Clearing the flags and leaving the rest to the next update. A server whose raised delay has expired too would have lost its queued copies for a moment.

**Test.** `test_raised_hold_down_is_reported_but_ignored.py`.
