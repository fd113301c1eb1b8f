# Backups that exited with 0 and did not restore

**Found by** an independent tester of the tools (a model), who followed the docs as a new user. The missing check of the base was already a documented limit.

**How it showed.**
- A chain named `.img` restored the bytes of the qcow2 container, and a name with a colon did not restore at all.
- With the docs' weekday names, `--since --force` in the second week replaced the only full image by an overlay on itself.
- The docs' commands deleted the old snapshot after a failed export.
- `volume import` took an increment after `qemu-img rebase -u -b ''` or `amend` (found by another tester).

**Cause.** The backing format came from the name, while an increment is qcow2 under any name. `FILE` was compared only with the first backing file. Nothing
checked the base's content. The import expected Catena's header extension to be the first, and QEMU reorders them.

**Fix.** The export walks the chain, and proves that it is the older snapshot by a record or a comparison. It reads the increment back, and
replaces no file that an increment needs. The nightly procedure is a script with dated names. [The design](../design/backup-chains.md) has the options.

**Cost.** The first increment on a base without a valid record, such as a raw image or any file of 0.3.0, reads all data. A rotation that overwrites last
week's images with `--force` is refused until it deletes their increments.

**Tests.** `tests/system/snapshots/test_backup_chain.py`, and `test_nightly_backup.py`, which runs the script from the docs.
