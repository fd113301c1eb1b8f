# A clone with 2 ancestors was refused as having 10

**Found by** an independent tester of the clones (a model).

**How it showed.** The operator flattened a deep clone as advised, and it kept an older snapshot. Clones of clones of its new snapshot were still refused.

**Cause.** The count followed the volumes' specs, which name a parent for as long as any snapshot from before the flattening exists.

**Fix.** A clone records whether its parent snapshot has a parent, and `list_ancestors` stops there. Flattening and health use the same list.

A clone that 0.3.0 has created lacks the record, and a tester of the fix saw that it would be reported as unavailable for an ancestor that it does not read.
The leader adds the record when it reads the parent's table.

**Test.** `test_clone_depth_counts_flattened_ancestors.py`, and `test_health_of_independent_clone.py`.
