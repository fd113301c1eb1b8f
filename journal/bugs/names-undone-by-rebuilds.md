# Rebuilds undid a renaming or a deletion for good

**Found by** independent testers of the tools and of the known leads (models), on real processes.

**How it showed.** After a forced rebuild of a restored store, two volumes that had exchanged their roles kept their old names when their servers returned, so `db` opened
retired data. A deleted parent was listed and writable again. A second rebuild undid a renaming or deletion that had followed the first. And `config restore`
skipped a tenant whose name had had an earlier holder.

**Cause.** Two hand-written lists said which fields of a spec to merge, one for each direction. The name and `is_hidden` came later than both. A name conflict went to the higher
volume id, which a renaming makes meaningless. The restore compared tenant ids only for equality.

**Fix.** One table has a rule for each field, and serves both directions. A test compares it with the message's descriptor. A name goes to the volume that is last known to have had it, by
config revision, and the other gets a suffix until its own servers return. A deletion that a missed member remembers is applied too, but only to a volume that has not served since the rebuild: otherwise it would lose
acknowledged writes. The history of a deleted tenant keeps its id, and the later tenant wins.

Waiting with a name until its stale holder's servers return was rejected: they may never, and the name would open the retired volume meanwhile.

**Cost.** A name can move to another volume when a missed server returns. A tenant that release 0.3.0 deleted has no id in its history, so its successor is still skipped.

**Tests.** `EachFieldOfTheSpecHasOneMergeRule`, `ExchangedNamesTest`, `VolumeThatOnlyMissedServersKnowAsDeletedIsDeletedOnTheirReturn`, and in `tests/system/rebuild/`:
`test_forced_rebuild_undoes_renaming.py`, `test_second_rebuild_undoes_renaming.py` and `test_restore_skips_recreated_tenant.py`.
