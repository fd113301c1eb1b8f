# An old copy of the file of clients revived an outdated machine

**Found by** an independent tester (a model), on real processes. It had been listed as an assumption.

**How it showed.** The file was restored from a copy that predated a machine. That machine reconnected as a new client and
overwrote its successor.

**Cause.** Nothing outside the file showed that it was old.

**Fix.** Each entry has its time, and a shared memory object has that of the last durable one. An older file covers only the
processes that start later. A damaged file is such a copy up to the damage, so it no longer stops the gateway, whose only remedy
was to delete all of it.

**Options.** The file's ctime survives the rollback of a file system. /run needs a directory that outlasts the unit, which a
development cluster lacks. A counter would restart when the file is deleted.

**Cost.** About 30 bytes for each entry, and one page of /dev/shm for each gateway until the next boot. If that object is removed
too, the copy is trusted as before.

Test clusters left 3,154 of these objects in an hour, so `dev down` and drills now remove theirs.

**Tests.** `test_restored_clients_file_revives_machine.py`, `ClientFileTest.RestoredCopyIsIncomplete`,
`ClientLogTest.OldCopyCoversOnlyLaterProcesses`.
