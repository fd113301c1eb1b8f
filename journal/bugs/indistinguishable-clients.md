# Open: clients that the gateway cannot tell apart

**Found by** code review, and an independent tester of the clients (a model), on real processes.

**A rightful TLS writer got EPERM, or EIO under a reused plain name,** after its predecessor had died unseen.
[cookie-base.md](cookie-base.md) fixes both for QEMU through 8.0, and shows why they remain for other clients.

**An old client reaches a reused plain name.** If version 0.1.0 deleted the name, or a rebuild and the gateway have
both lost their records, nothing shows that it was ever reused. Refusing every process that is older than the
`clients` file would stop all machines in the upgrade from 0.1.0, which has no pinned names. One rule also still
compares two wall clocks. No fix was built.

**An older remote client overwrites a newer one.** In each remaining case, the gateway gets the same bytes as in a history of ordinary use,
in which the client must write. Refusing it would stop that use.

| The older client | Has the bytes of | Attempt |
|---|---|---|
| Returns after a successor with the same arguments | The only machine at its second reconnect | Refused it, and was removed ([cookie-base.md](cookie-base.md)) |
| Returns from another address before its successor writes | A boot on another host beside a backup | Refused it, and was narrowed to one address ([start-id.md](start-id.md)) |
| Returns from another address after its own arguments have fenced it | A migration of a machine that was once killed and restarted elsewhere | None was built: one killed client would fence every later migration |
| Has not written when a tool resumes a killed one's session | A migration target whose source reconnects | None was built: a new rank at each reconnect fences the target ([shared-session.md](shared-session.md)) |
| Reconnects to a gateway of another id without a start id | A host that starts its machine through another gateway | Built for start ids only ([replaced-gateway.md](replaced-gateway.md)) |
| Loses its connection to a proxy before its first request | A start after one that failed | Refused it, and was removed ([proxy-close.md](proxy-close.md)) |
| Has no start id, and 4,096 others were killed since | Any new machine | Built for start ids only ([forgotten-start-id.md](forgotten-start-id.md)) |

**Tests.** The expected failures in `tests/system/ownership`.
