# The audit's lone member was not alone

**Found by** a CI run on a loaded machine, in `test_cluster_keeps_its_promises[disks]`.

**Symptom.** `run_lone_old_disk` reported `['v0', 'v2', 'v4'] changed from epochs=[...] with only
storage-2`. Every read was linearizable, and the three volumes answered nothing.

**Cause.** A race in the test. `run_lone_member` read the chains and then killed their servers. In
between, a move added storage-6 to the chain of v0: the recorded statuses show `new_copies_started`
going from 5 to 6, and the restarted leader listing four servers for v0. Storage-6 never stopped, so
it was a valid witness for a change with storage-2. The status reported no change of v2 and v4.

**Fix.** After the kill, `stop_joined_members` reads the chains again and stops each member that still
runs, before the replaced disk starts. The epochs of the same volumes are compared for the same time.
A volume that gained a member must be silent from when that member has stopped; the others, as before,
from the first kill.

**Test.** A temporary copy of the scenario forced the race: it drained a member after reading the
chains, and killed once a new member had joined. The old scenario failed 3 of 3 runs and the new one
passed 3 of 3. One run of each used the program of commit 39707b4. Six runs of the old scenario without
the drain passed.

**Not covered.** A member that joins by a change which is recorded only after the second read of the
chains would cause the same false report. No run showed that.

**A second change.** Since [a restarted zone's reads are stale](answers-of-rolled-back-store.md) until a server registers, the two
listings before the member's start accept exit status 3. The one after it must still be current. An independent reader (a model) found
that the scenario would otherwise time out in one draw of four, and proposed this form.
