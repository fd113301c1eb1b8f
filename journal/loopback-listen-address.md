# A server listened on 127.0.1.1 and never registered

**Found by** an independent tester of the tools (a model).

**How it showed.** With the default `address` and Debian's `/etc/hosts`, the server started without an error.

**Cause.** The host's own name resolves to a loopback address there.

**Fix.** A node refuses to start on a loopback address if a config replica has another kind. Choosing an interface
instead would be a guess.

**Open.** A gateway's TLS port has the same problem (`test_gateway_loopback_address.py`). A refusal there would stop working
hosts whose guests use only the Unix sockets.

**Tests.** `test_server_without_address_key`.
