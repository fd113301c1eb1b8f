# `dev start` returned before the admin API listened

**Found by** `test_members_agree_after_rebuild`, once, on a loaded machine.

**Symptom.** A connection to a config replica's admin API was refused right after `catena dev start` had succeeded.

**Cause.** `dev start` and `host start` waited for a node's first port. A config replica opens its admin port later, and so
does a gateway its TLS port and every node its metrics port.

**Fix.** They wait for the last port, for at most 3 s as before.

**Test.** `test_start_waits_for_the_admin_api`, which fails without the fix.
