# Four kinds of access that the manual only warned of

**Found by** code review.

| How it showed | Cause | Fix | Cost | Test |
|---|---|---|---|---|
| A config replica that was cut off gave a revoked token stale reads for ever | Its copy of the tokens had no age | After 3 s without a commit, it gives such tokens only the status | Tenants and monitors read nothing else while etcd is down. A revoked token for all tenants still gets the status there | `test_revoked_token_gets_no_stale_reads.py` |
| 512 idle connections without a token closed everyone else's, also with a request in progress | The oldest connection was closed, whoever had it | The address, or IPv6 /64, with the most connections loses one | None. Clients behind one proxy share its address | `test_api_connections.py` |
| `gateway.nbd_address` opened every volume to every local user | `nbd_owner_only` was off unless `dev up` set it | It is the default | A deployment whose clients are other users must set it to `false`, or use the TLS socket | `test_local_users.py` |
| The AppArmor rules let each QEMU read every machine's credential | libvirt runs all as one user, and the rule had `*` | The directory has the name of the machine's profile | The directories must be renamed | `test_apparmor.py`, which compiles the rules and does not load them |

**Options.** A limit on the handshakes of one address would let idle connections block a proxy's other clients for 10 s; the limit on connections already bounds them.
Refusing the status too would blind a monitor in the outage that it exists for. A credential that a token has created stays valid on purpose: a running guest uses it.
