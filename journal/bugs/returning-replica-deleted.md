# One restart deleted a nearly current replica

**Found by** an independent tester of the core (a model).

**How it showed.** While a server was down, one volume was trimmed or deleted and another grew by as much. On its return, the grown
volume's replica was deleted. At 85% full it was copied whole, and at 93% the volume stayed at two copies beside an empty server.

**Cause.** The first plan after the registration found no space for the catch-up, because the server had yet to execute the deletion
or the trim. A reachable replica that cannot rejoin was deleted at once.

**Fix.** Such a replica stays while it would fit beside the live data of the server's other replicas, and for 10 s after the return,
when sizes may be outdated. It is planned again every second.

**Cost.** A replica that really has no space is deleted 10 s later.

**Tests.** `ReleasedSpaceTest` in `sim/cluster/full_store_test.cc`, and `test_catch_up_floor.py`.
