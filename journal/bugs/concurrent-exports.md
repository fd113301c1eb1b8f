# Two exports to one path both succeeded

**Found by** an independent tester of the tools (a model).

**How it showed.** Both exited 0 without `--force`, and one image was lost.

**Cause.** The existence of the file was checked before the copy, and the rename replaced it.

**Fix.** The name is created with `O_EXCL` just before the rename. `RENAME_NOREPLACE` fails on NFS and `link` on exFAT,
both common for backups. A crash between the two steps leaves an empty file.

**Tests.** `test_export_keeps_existing_file`.
