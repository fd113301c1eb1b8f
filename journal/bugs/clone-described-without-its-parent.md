# A clone was described without looking at its parent

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** While an image waited for a server, its clones were `healthy`, and `volume explain` blamed their gateway. After an image was renamed or deleted and
its name reused, `Parent:` of the old clones named the new snapshot.

**Cause.** Health came from the volume's own chain, and the parent's name was the text stored at the clone's creation.

**Fix.** A clone has the worst health of itself and the ancestors of its live blocks, in `volume list`, `explain` and the counts of `status`. The parent is named
by its volume's present name, and a deleted or lost snapshot gets the suffix `+deleted-ID`. Appending the id to every name would have broken programs that read it.

A later tester found that only a lost parent was reported, and not a lost grandparent. `Data loss` now covers every ancestor that the clone reads.

**Cost.** `status` visits the descendants of unhealthy parents. A stale answer knows no snapshot tables, so it lacks the suffix for a deleted snapshot.

**Tests.** `test_clone_of_stalled_parent_is_reported_healthy.py`, `test_lost_ancestor_is_unreported.py` and `test_parent_names_another_snapshot.py`.
