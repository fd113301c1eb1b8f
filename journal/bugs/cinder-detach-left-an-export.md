# A detached host could still write

**Found by** an independent tester of the latest fixes (a model), with real Cinder services.

| How it showed | Cause | Fix |
|---|---|---|
| A forced detach with a connector ended only the export that a crashed copy had left on the same host | That connector lacks the driver's keys, so it looks like the end of a copy | A new attachment first deletes the leftovers |
| It kept the export of a host that the attachment had before an update | The same | The former hosts come from the stored connector |
| An ordinary detach kept the instance's export if the attachment had been updated during a backup | The update looked like the backup's connection, and got its export | A connector that an attachment stores ends all exports of that attachment |

**Cost.** One more query of the volume for each attachment.

**What remains.** If the leftover arises while the volume is attached to the same host, a forced detach with a connector still ends only the leftover.
Its call equals the one that ends a further connection of that host, which must spare the instance. Cinder calls `remove_export` next, but also after a failed second connection, and with the same
arguments, so ending exports there would stop running instances. A forced detach without a connector ends all exports.

**Tests.** `test_detached_host_keeps_its_export.py`, with the remaining case as an expected failure.
