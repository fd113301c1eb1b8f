# `status` advised a skip that resumed nothing

**Found by** an independent tester of the core (a model), on real processes.

**How it showed.** After a power loss in two steps, the advised `server skip` counted volumes as resumable, and they kept waiting. It
also counted a volume with two partial members. An idle volume whose open successor had lost both members showed as available.

**Cause.** The witness rule was written three times: for the change, for the survey of the statuses and for a failed change's message.
Only the first awaited a successor's missing members. The prediction for idle volumes stopped at the first running member, although that is no
witness beside an open successor.

**Fix.** The survey builds participants from the statuses, and asks the functions of `change/reconcile.h` what a skip or a confirmation
would achieve. A skip needs a reachable full member. It also ends the wait for a member of an open successor, if another has a fresh
disk without the decision. `spec/exclusion.pml` checks that with `HAS_SKIPS`.

Keeping the wait and advising `volume confirm` was rejected: it takes one command for each of hundreds of volumes, and accepts the same evidence.

**Cost.** Beside an open successor, one copy of a disk from its last 2 s can pass for the evidence of a skip, where otherwise two are
needed. The runbook already forbids a skip after disks were restored.

**Tests.** The tests of skips and of the idle volume in `sim/cluster/exclusion_test.cc`, and
`tests/system/guards/test_server_skip_counts_partial_members.py`.
