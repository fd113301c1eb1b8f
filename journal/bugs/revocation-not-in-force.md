# `credential revoke` reported success while the credential still worked

**Found by** code review, and shown on real processes.

**How it showed.** A gateway and its servers were cut off from the config service. The command exited with 0, and the guest kept writing. With no server reachable it also
succeeded, although a loss of etcd would have undone the revocation.

**Cause.** It waited 2 s for any three servers, and then succeeded regardless.

**Fix.** It succeeds once a server has a copy, and either every gateway has reported the new credentials or every server in a chain of the tenant has the revocation, which
it relays to any gateway that uses it. Otherwise it fails after 5 s and names the gateways and servers. The revocation stays committed, and repeating the command checks again.
Requiring every gateway was rejected, because one stopped gateway would fail every revocation.

**Cost.** It reads every volume record once.

**Open, and no fix is possible.** To a gateway and its chain, a partition with a revocation looks the same as a config outage without one. They must serve in the
second case, so they serve in the first. More relays, through other gateways or from the operator's machine, would only need a wider partition for the same fault. `test_revocation_applies_without_an_informed_server` stays an expected failure.

**Tests.** `test_revocation_succeeds_only_once_it_is_in_force` and `test_revocation_that_no_server_has_received_is_not_reported_as_done`.

## A write passed when the gateway returned

**Found by** an independent tester of the first fix (a model). Servers relayed a revocation but did not enforce it, so after a short cut 1 to 64 writes passed within 55 ms.

| Option | Verdict |
|---|---|
| Servers hold a gateway's requests until it confirms the revocation | Rejected: the held write lands afterwards, because a gateway cannot withdraw a write that it has numbered. Every revocation would also delay all guests |
| Credentials expire without the config service | Rejected: it stops guests in a config outage |
| A lease that the volume's chain can renew too | Built |

**Fix.** A gateway starts the request of a TLS client only if that arrived within 2 s of the sending of a query whose answer had every revocation. The keep-alive to the leader is such a
query while the other replicas follow it. Otherwise the gateway probes the volume's chain with a read, before whose answer the server announces its revocations. If a gateway has not
confirmed, the command waits 2.6 s after the last server has, so no request that is sent after its success starts. One that the gateway accepted earlier can still complete.

**The first version left a gap,** which an independent tester (a model) found: such a write was not sent, but its `ACQUIRE` was, so the revoked process owned the volume and the next machine
got `EPERM`. An acquisition now needs the lease too (`test_revoked_client_takes_ownership.py`).

That test then failed in 14 of 24 repetitions, and the command had returned after 0.1 s. It waited only for gateways with a committed record, which a gateway lacks in its first second.
It now waits for every gateway that is connected too.

**Wrong guess.** That a server which restarts in a config outage must relay the revocations on its disk. That was built, but its test passed without it: such a server serves nothing until the leader changes the chain.

**Cost.** While a config replica is down or the leader is slow, a busy TLS volume waits for one read every 2 s. With a gateway down the command takes 2.6 s. Gateways confirm each change of the
credentials with a request.

**Test.** `test_no_write_passes_when_a_gateway_returns_after_a_revocation`, which now also checks the block after the network is repaired.

## The command stayed pending beside a stopped gateway and server

**Found by** the same tester. The leader cannot tell a stopped node from one that is cut off, and a stopped server stays in the chain of an idle volume.

**Fix.** If a gateway has not confirmed within 0.5 s, the leader changes the chains that have an uninformed member, 128 at a time, as a guest's request would. Such a server then cannot serve
the volume. The command stays pending only if a chain cannot change, and then its answer is true.

**Rejected.** Counting one informed member as enough: a read is answered by a single member, which may be the uninformed one.

**Cost.** Those idle volumes leave the server earlier than they would have.

**Test.** `test_revocation_succeeds_while_a_gateway_and_a_server_are_down`.

## A revoked token read the status

**Found by** code review. A replica that could not check a token still gave it the status, with the names of volumes and servers, so that monitors would work in a config outage.

**Fix.** The exception is gone. The monitor gets 503, whose message has the cause. A status without the zone's figures was rejected, because its zeroes would be wrong answers.

**Test.** `test_replica_without_etcd_refuses_the_status_to_a_token_for_all_tenants`.
