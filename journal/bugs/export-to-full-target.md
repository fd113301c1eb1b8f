# An export to a full file system replaced the backup with zeroes

**Found by** an independent tester of the tools (a model).

**How it showed.** btrfs filled before qemu-img closed a qcow2. The export exited 0, and its all-zero image replaced the
previous backup.

**Cause.** qemu-img writes the L2 tables on close, prints "Failed to flush" and exits 0. We discarded its output and
trusted the status.

**Fix.** Any output other than a warning fails the copy. Independently, `qemu-img compare` reads the file and the volume
again before the rename. Only a forced export of an attached volume cannot be compared, and rests on the first check.
The cost is a second read of all allocated data.

**Tests.** `test_export_full_target.py`.
