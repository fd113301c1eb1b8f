# A local cluster was open to every local user

**Found by** code review.

**How it showed.** After `catena dev up`, the user `nobody` could write any volume through `nbd_uri`.

**Cause.** Loopback TCP has no file mode.

**Fix.** With `gateway.nbd_owner_only`, the gateway asks the kernel for the user of the peer's socket. `dev up` sets it,
also when it resumes an older cluster. It is a setting because a deployment's `nbd_loopback` exists to serve other users.
A Unix socket in `nbd_uri` was rejected, because programs append `/VOLUME` to it.

**Test.** `test_local_users.py`.
