# A metadata backup of over 16 MiB could not be restored

**Found by** an independent tester of the limits (a model).

**How it showed.** `config backup` wrote the file and exited with 0. After the loss of etcd, `config restore` refused it, so quotas, credentials and labels stayed lost.
60,000 volumes with 160 bytes of labels each suffice, and tenants set labels.

**Cause.** The restore used `read_file`, whose limit of 16 MiB protects against a wrong path, such as a disk image. The backup has no limit.

**Fix.** The restore parses the file as a stream. A wrong file fails at its first bytes, so it needs no limit. The other callers of `read_file` read settings, keys, single records and `/proc`.

**Options.** A higher limit only moves the failure. A limit on the backup would let a tenant prevent all backups.

**Cost.** None for existing files, which now restore. The restore still sends one request for each record: the tester's case with 12,500 volumes took 4 minutes on a busy machine.

**Test.** `test_large_metadata_backup_is_not_restored.py` pads a small backup. The tester's case passed once with the fix.
