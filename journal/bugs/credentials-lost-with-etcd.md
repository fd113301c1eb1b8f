# After a loss of etcd, TLS guests waited while the status was OK

**Found by** an independent tester of the tools (a model), on real processes.

**How it showed.** After the rebuild of an empty store, the gateways refused every TLS client, and `catena status` listed no problem. No document said that such guests must restart.

**Cause.** Only etcd holds credentials. The status reported suspended ones, of which an empty store has none, and a refused handshake is no stalled request.

**Fix.** A gateway reports the refused identities that it once had, so a foreign client raises nothing. Those that are neither revoked nor suspended are the problem `credentials_lost`.
The runbook says how a guest with a key continues, and that one with a certificate must restart.

**Limits.** A gateway that has restarted since the loss knows no former identity. A wrong key for an existing credential is not reported. Earlier certificates stay refused on purpose,
because the lost store may have revoked their identity.

**Test.** `test_credentials_after_loss_of_etcd.py`.
