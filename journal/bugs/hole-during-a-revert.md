# A clone's block status reported a hole during a revert

**Found by** an independent tester of the clones (a model).

**How it showed.** A block that held data at every moment was reported as zero, so a copy tool would skip it. No fault was needed.

**Cause.** The gateway asks for the clone's changes and then for its allocation, and takes "changed and not allocated" for a trim. A revert in between gives the same
two answers. It also took from the first answer whether there is a parent, which a revert to a snapshot from before a flattening changes.

**Fix.** Each answer carries the index of the snapshot table. If the two differ, the gateway ignores the changes and reports the union with the parent, which never hides data.
The index travels in the field that said "has a parent", which a gateway of 0.3.0 only compares with zero.

**Options.** Asking for the changes again misses a revert that a write follows. Repeating until the indexes agree has no bound. One query for both needs a new message.

**Cost.** During a change of the table, a trimmed block may be reported as data. A server of 0.3.0 sends no index, so the bug remains until the clone's servers are upgraded.

**Test.** `RevertBetweenTheTwoQueriesMakesNoHole`.
