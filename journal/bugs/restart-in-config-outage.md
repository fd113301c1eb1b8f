# A gateway restart in a config outage stalled its VMs

**Found by** an independent tester of availability (a model).

**How it showed.** The VMs reconnected, and their requests waited for the config service although the chains worked.

**Cause.** The `clients` file had no chains.

**Fix.** It holds the chain of each volume that has a client, saved in the background. An outdated chain is as safe as
that of a cut-off gateway: servers refuse an old epoch and send the new one. A saved chain resolves no name for a new
client, and the first record from any node replaces it. If it is read-only, writes wait for such a record.

**Cost.** A chain change rewrites the file. No request waits for that.

**Open.** TLS clients still wait, because the gateway stores no credentials. Storing them would put every tenant's key
on each VM host's disk, and let a gateway that was off accept credentials that were revoked meanwhile.
Asking the servers does not close that: a revocation is committed before any server has it, so if the config service fails in
between, no reachable node knows of it. Storing only the credentials of attached clients has the same gap. A gateway that waits
revives nothing, so it waits (`test_tls_client_after_gateway_restart_during_config_outage`).

**Test.** `test_gateway_restart_during_config_outage`.

## New clients

**Found by** an independent tester of availability (a model).

**How it showed.** A VM that started after the gateway, as after a restart of their host, was refused after 10 s, although the
gateway had saved its chain and the chain worked.

**Cause.** Only a record from another node makes a saved chain count, and a member sends one only for an old epoch or on request.

**Fix.** If the config service has sent no record 0.5 s after the start, the gateway asks the chain. The volume is then cached like
any other, so a plain name still needs a new answer of the chain. Servers of 0.2.0 send no record, and the client is refused as before.

**Test.** `test_new_client_after_gateway_restart_during_config_outage`.
