# A server listened on 127.0.1.1 and never registered

**Found by** an independent tester of the tools (a model).

**How it showed.** With the default `address` and Debian's `/etc/hosts`, the server started without an error.

**Cause.** The host's own name resolves to a loopback address there.

**Fix.** A node refuses to start on a loopback address if a config replica has another kind. Choosing an interface
instead would be a guess.

A gateway's TLS port had the same problem, but a refusal would stop hosts whose guests use only the Unix sockets. If its name resolves
to 127.0.1.1, it now listens on all IPv4 addresses. We first tried the address from which it reaches the config service, but on a host with several
that need not be the one that clients use.

**Cost.** That port, which requires a credential, is then open on every interface.

**Tests.** `test_server_without_address_key` and `test_gateway_loopback_address.py`.
