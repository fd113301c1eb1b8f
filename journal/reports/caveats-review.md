# Review of the documented caveats

Every limit and assumption in `README.md` and `docs/` was reread for a wrong result, a loss or a leak that software
can prevent. Limits of speed, size and availability are not listed.

## Fixed

| Caveat or finding | What was wrong | Now |
|---|---|---|
| "One process runs for each node id: undefined" | A second process on a copy of a server's disk answered the seal, so the change skipped the lease wait while the first process could still read. Its report also stood for leases that the first process kept granting | The change waits for the leases of a restarted member too. Of the restarted witnesses only the latest expiry counts. Status names the server. Writes were safe already, because a new process never resumes an epoch |
| A deleted volume reappears after a rebuild | One server that was down during the deletion brought the volume back | Servers store the ids of the last 256 volumes that they deleted, and a rebuild obeys them |
| A cut-off gateway applies a revocation only when it reaches the config service | The revoked client kept reading and writing, because the chains were reachable | Storage servers relay the last 1,024 revocations |
| Hosts are identified by address | One host with two addresses counted as two | See [failure-domains.md](../design/failure-domains.md) |
| `fsck` and the drill's audit | They called a store with lost ranges clean | Both fail. The same check in the simulator exposed [four more faults](../design/lost-blocks.md#what-200000-seeds-found) |
| Not documented | After a forced rebuild, an empty but outdated replica of a missed volume counted as a leftover. The volume's id was purged, so a second rebuild would have deleted its data | Any replica that was ever activated asks for a second rebuild. Found by reading; no test reproduces it |

Options that were dropped:

- Inferring a deletion from a member that has its disk and no replica. An old copy of that disk looks the same, and
  the rebuild would then destroy a live volume. Only a stored id is evidence.
- Closing every TLS connection of a gateway that has lost the config service. That breaks I7 for all tenants.
- Sending the revocations on each new connection. With 300 gateways and 900 servers that is gigabytes after a mass
  restart. A server sends only its highest revision, and a gateway asks if it is behind.
- Making the second process exit. The leader cannot know which of the two the operator wants.

## Remaining

| Caveat | Why it stays |
|---|---|
| A deleted volume reappears if no server that reports to the rebuild remembers the deletion | The only record was in the lost store. The volume returns to its own tenant, so nothing leaks |
| A gateway that reaches no informed server, or misses more than 1,024 revocations | In the first case nothing can tell it. On a new connection to a server, the requests of one round trip can also pass |
| A flush that is not durable, or a disk that tears a sector | Software cannot observe it before the power loss |
| A clock that stops or drifts by over 5% | Inherent in leases. The alternative is a round trip to every member for each read |
| Two members on old disks at once | Two old disks and two restarted servers are indistinguishable, and waiting for the third would stall every volume after a power loss with one failure. The loss is recorded as a rollback |
| Damage to the last log group just before a crash | It equals a torn write byte for byte. The other members hold the records |
| A failed or unanswered write may have taken effect; only a sector is atomic | This is the contract of a block device |
| A block that is damaged on every copy | The data is gone. It reads as EIO and is reported |
| A lost map page covers blocks beyond the volume's end | They read as EIO after a resize until they are written or trimmed, and never as wrong data. It needs the same page lost on every copy. This one is not inherent: a trim through the log could clear it, but it needs a size that no write has exceeded, and members learn of a resize late. The stricter store check found such ranges in 19 of 600 seeds |
| `volume confirm`, `salvage`, `server remove --force` and `rebuild --force` lose writes | The operator asks for it, and the loss is reported |
| A rebuild restores no quotas, credentials or overrides | Servers do not hold them. Credentials are suspended, so it fails closed |
| A truncated raw image is imported | The format has no length |
| `volume export --force` mixes old and new blocks | There are no snapshots, and the option is required |
| Servers and gateways are trusted; no encryption at rest; the NBD CA cannot be rotated | The trust model. No default setting exposes data to a tenant |
| `gateway.nbd_address` is open to local users | It is off in a deployment. Only `dev up` enables it |
| Blocks that a power loss tore under 0.1.0 are judged by CRC32C | No other checksum was stored |
| Stale answers without a leader | They are marked, with exit status 3 |

The caveats about names, anonymous clients and sessions after a rollback are in
[attachments-remaining-faults.md](../design/attachments-remaining-faults.md).
