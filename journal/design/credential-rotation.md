# Rotating a credential beside running machines

**Problem.** The documented rotation, `create` and then `revoke`, closed the connections of every machine on the old credential. QEMU retried for an hour with
the key that it had loaded at its start, and `status` said OK.

**What counts as a client.** Counting open connections was the first idea. It misses an idle QEMU after a gateway's restart, which reconnects only with its next
request. The gateway therefore counts its client records, which survive a restart and end with the process, and the leader keeps a silent gateway's last report.
A revocation waits up to 3 s for the next report of each gateway, so a machine that has just started is seen.

| Rotation | Result |
|---|---|
| Make QEMU reload its files | QEMU has no such command for NBD clients. |
| A state "retired" that admits only known processes | Makes a leaked key useless at once, but adds a state to the gateway's admission and to the upgrade. Not built. |
| **Replace the files, migrate or restart, then revoke** | Chosen. It needs only the list of clients and the guard. The test does it between two libvirt daemons. |

The NBD CA has the same constraint in the other direction: a running QEMU trusts only the CA that it has loaded. `begin` therefore changes who signs the tenants'
certificates, and only `finish` changes the gateways'. `begin` records the identities that exist, because a comparison of times would depend on two clocks.

The same kind of fault, a procedure that stops guests silently, had two more cases: a `<disk>` element that libvirt 9.0 accepts without its `<reconnect>`, and a
certificate that fails verification, which ended the handshake before the code that reports refusals.
