# A volume on missed servers "did not exist"

**Found by** an independent tester of the OpenStack driver (a model), on real processes.

**How it showed.** After `config rebuild --force`, the driver's detach got 404 and succeeded. The second rebuild brought the volume back with its export, and the detached host wrote.

**Cause.** The API took the lack of a record for proof.

**Fix.** `find_known_volume_id` answers 422 while missed servers may hold an unknown volume. That needs two servers that cannot tell, or one that has reported such a volume, so
one dead server changes nothing. A name that was given up since the rebuild still gets 404, or a repeated deletion would fail after its own effect.

503 was rejected, because clients would retry for as long as the servers stay away.

**Cost.** With two missed servers, a script cannot learn that a name is free until they have returned or are removed. Creations are not affected.

**Tests.** `UnknownNameIsNotReportedAsAbsentWhileServersAreMissed` and `test_detached_host_writes_after_rebuild.py`.
