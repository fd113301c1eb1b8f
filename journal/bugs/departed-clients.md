# The records of departed remote clients slowed a gateway thread

**Found by** an independent tester of the clients (a model), on real processes.

**How it showed.** After 6,000 clients from as many addresses had closed without `NBD_CMD_DISC`, another tenant's median
write took 55 ms instead of 0.4 ms.

**Cause.** Each address left a record, and each request visits all records of its volume.

**Fix.** One record binds a plain name for a whole credential. Beyond 64 absent clients of a credential, the oldest
session matches any address, so the next connection takes it over instead of adding one.

**Cost.** Beyond that bound a new client can start fenced. The EIO of a reused plain name applies to all addresses of a credential.

**Test.** `test_records_of_changing_addresses_are_bounded` in `tests/system/ownership/test_clients_without_cookie_base.py`.
