# The simulator does not expect an owner that has never written

**Found by** the simulator: seed 61028815 on commit `7c1e1691`, and on `f81a96cb`. The check is wrong, and is not yet changed.

**How it showed.** "availability: operation=531 of v1 client=7 on gateway-1 failed with status=4". A new client's write was held for 60 s and then got `EPERM`.

**Cause.** In format 2, `volume attach` makes the newest session of that gateway the writer. The format gate then opened, and that session's client became the owner. It kept running and only read.
The product rightly held the writes of later clients, as it does beside any live owner. `OwnershipChecker::may_be_refused` expects an owner only among the clients that have begun a write.

**Proposed fix, not tried.** It should also count a running client of version 2 for which an attachment has finished.

**Test.** None.
