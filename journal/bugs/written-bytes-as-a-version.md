# `written_bytes` was taken for a version of the content

**Found by** independent testers of the leads and of OpenStack (models).

**How it showed.** `volume export` of an unused clone failed during its flattening with "was written during the export". Cinder's clone of a
volume had data that had been trimmed or zeroed in the source, because the driver reused the snapshot from before.

**Cause.** Both compared `written_bytes`, which bounds what a replica has missed. It counts a flattening's fills, and neither trims nor reverts.

**Fix.** The position has a `content_version`: the log index of the last write, trim, revert or attachment, which the owner table already had, and the epoch of the last
rollback, which lets indexes repeat. Leaving fills out of `written_bytes` would have made recovery's estimates wrong. The commit index changes with each snapshot and each reader.

A tester then got the position from a member that an exclusion had left behind. One answer now suffices only from a member of every chain that may be serving.

**Cost.** Until the zone has format 4, the version is `written_bytes`, because a member of 0.3.0 does not report the index.

**Tests.** `ContentVersionFollowsTrimsAndRevertsButNoFlattening`, `test_export_takes_a_flattening_for_no_write` and `test_cinder_clone_has_zeroed_data.py`.

## An export across the format gate

**Found by** an independent tester of upgrades (a model). An export of an unwritten volume failed if the zone reached format 4 during the copy, because the version changed its form.
The command now compares the written bytes unless both versions are log indexes (`test_export_across_format_gate.py`).
