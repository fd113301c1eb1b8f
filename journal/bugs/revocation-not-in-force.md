# `credential revoke` reported success while the credential still worked

**Found by** code review, and shown on real processes.

**How it showed.** A gateway and its servers were cut off from the config service. The command exited with 0, and the guest kept writing. With no server reachable it also
succeeded, although a loss of etcd would have undone the revocation.

**Cause.** It waited 2 s for any three servers, and then succeeded regardless.

**Fix.** It succeeds once a server has a copy, and either every gateway has reported the new credentials or every server in a chain of the tenant has the revocation, which
it relays to any gateway that uses it. Otherwise it fails after 5 s and names the gateways and servers. The revocation stays committed, and repeating the command checks again.
Requiring every gateway was rejected, because one stopped gateway would fail every revocation.

**Cost.** The command fails if a gateway and one of the tenant's servers are both down, since it cannot tell them from cut-off ones. It reads every volume record once.

**Open, and no fix is possible.** To a gateway and its chain, a partition with a revocation looks the same as a config outage without one. They must serve in the
second case, so they serve in the first. `test_revocation_applies_without_an_informed_server` stays an expected failure.

**Tests.** `test_revocation_succeeds_only_once_it_is_in_force` and `test_revocation_that_no_server_has_received_is_not_reported_as_done`.

## Open

An independent tester of this fix (a model) found two limits. Each has an expected failure in `test_tenant_isolation.py`.

- The leader cannot tell a stopped gateway from one that is cut off, so the command also fails while a gateway and one of the tenant's servers
  are down. The message had advised stopping that gateway, which cannot help; it now names the servers too.
- Servers relay a revocation but do not enforce it. After a short cut, 1 to 64 writes passed within 55 ms, before TCP retransmitted it. No fix was tried.
