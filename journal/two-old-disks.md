# Two old disks beside a blank one were accepted

**Found by** code review of the witness rule, and shown on real processes.

**How it showed.** After a power loss of the zone, two members returned on old copies of their disks and the third on a blank
one. The volume served the old data without an operator.

**Cause.** Only the leader's memory held a later commit index, and only if a member had happened to report one.

**Fix.** The leader asks the head of each volume that gateways report as written for its commit index, and stores it in the
volume's record. Witnesses below that index wait for `volume confirm`.

Indexes in the gateways' replies were rejected: a power loss erases them too. Always waiting for the operator was rejected,
because a power loss with one lost disk must end by itself.

**Cost.** Up to 100 status requests and one background commit of 100 records each second.

**What remains.** The index is about 3 s old, plus 1 s for each 100 volumes that are being written, and does not advance in a
config outage. Disk copies from after it look exactly like the current disks after a power loss.

**Test.** `test_two_old_disks_beside_a_blank_one_are_not_accepted_automatically` in
`tests/regression/replication/test_old_disks.py`. Its case `config_outage` is expected to fail.
