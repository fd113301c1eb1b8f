# Status that misled an operator

**Found by** a model that played an operator's first month, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| CRITICAL for a second after a leader's death | The new leader counted the replicas of servers that it had not heard yet as missing | Those servers and their volumes are `unknown`, with the notice `leader_starting`. Delaying the answer was rejected: a read must return within 2 s. |
| "New copies start in 59m" for volumes with one copy | The text knew only the replacement delay | It names `single_copy_delay` too, also in `volume explain`. |
| "Not healthy" hid volumes whose I/O failed | It tested only the copies | It also tests the guests' incidents and their gateways, shown as `io_problem`. |
| The zone's budget was named while a server's bound | Only the zone's was reported | The ledger names the account with the highest share. |
| The dashboard dropped the cause of a missing leader | It kept the first error, and only `stale_reason` of an answer | It prefers a stale answer, and shows its problems. |

**Tests.** `test_status_details.py` and `test_dashboard.py`. The first pauses the servers, which makes the race of the election certain. With running servers, 10 of 10 killed leaders gave no CRITICAL; the report had 2 of 7.
