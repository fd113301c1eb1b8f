# A gateway refused valid credentials just after its start

**Found by** an intermittent failure of `test_tenant_access.py`.

**How it showed.** A TLS handshake right after a gateway's restart failed with "Insufficient credentials".

**Cause.** Each thread accepts connections before a config replica has sent it the credentials.

**Fix.** `NBD_OPT_STARTTLS` waits up to 10 s for them.

**Test.** `test_client_waits_until_a_started_gateway_has_the_credentials`.
