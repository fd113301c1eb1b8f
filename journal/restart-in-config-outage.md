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

**Test.** `test_gateway_restart_during_config_outage`.
