# The loss of a snapshot that 0.3.0 had made went unreported

**Found by** an independent tester of the backup and clone fixes (a model).

**How it showed.** After the upgrade, a salvage discarded an image's snapshot without saying so, and its unreadable clone was reported as intact.

**Cause.** A volume's record lists its snapshots only once the leader has read the table, which it did only for a command. An idle image gets none.

**Fix.** The leader reads the table of each volume whose members report another number of snapshots than its record has. That also covers a record that a rebuild has restored.

**Cost.** One query and one write of the record for each such volume, at most 400 a second.

**Test.** `test_rollback_of_snapshot_from_previous_release.py`.
