# Changing a running deployment

## Following the guide

The guide was followed twice, under a verified load. Neither run had a wrong read or an I/O error.

| | Six separate machines | Five QEMU guests on one machine |
|---|---|---|
| Nodes started by | `catena host start` (the machines had no running systemd) | The package's systemd units |
| Steps | Install, TLS from a tenant, add a host, drain and remove a server, replace a disk, replace and move a config replica, reinstall the package, maintenance | Install, a raw device, TLS from a tenant, add a host, move a config replica, reboot its old host, rotate all credentials, retire a server, reinstall and remove the package |
| Longest stall | 1.8 s | 23 s; emulated processors at a host load average near 90, so it measures nothing |

What the guide had wrong:

- It did not say how files reach a host, and its `cp -r` needed a `chown` afterwards. It now has a
  function that extracts them as the user `catena`.
- "Any user can run a host's nodes" was false with the default data directory.
- "Run the gateway as QEMU's user" conflicts with the units' shared `StateDirectory`, which systemd
  gives to whichever user starts last. The advice was removed without being tried.
- "Wait until the status is healthy" could not be scripted, and a status taken just after a restart can
  still show the state before it. `status --wait` requires 3 s of health.
- Moving a config replica left etcd without a spare vote until every server had been restarted. The new
  etcd member now starts first and the config process last.

## The old host of a moved replica

A replica is usually moved because its host is dead, so nobody can delete its files. Reading the restart
rules showed what happens when that host boots again: its etcd member finds its identity replaced,
discards its data and joins in place of the new one. Its config process could also become the leader at
an address that no node knows. Both now exit if the member of their id has another name and another
address. Either difference alone is legitimate: another name after a restored disk, another address
after renumbering. The config process repeats the check every second, for a host that was only cut off;
only the check at start has a test.

## Rotating the node keys

| Option | Cost |
|---|---|
| Stop everything and replace the keys | An outage of the zone |
| A key id in `Hello` | A change of the wire format, and still three rounds |
| Reload key files without a restart | Connections that the old key opened would survive |
| **The client tries two keys** | Three rolling restarts |

The server proves its key first, so a client can check that proof against two keys and answer with the
one that matches. Servers need only one key, and the wire format is unchanged. The same three steps
replace the control CA, because a config host's certificate opens etcd for ten years. On one machine
with four hosts and 1,000 requests/s, all twelve restarts gave a longest stall of 1.3 s and no error.

The admin token is read for every request instead. With a restart, the operator's own commands would be
refused by some replicas in the middle of the procedure.

The NBD CA is not rotated. Tenants hold its certificate, so that needs a step by every tenant.

## libvirt

The XML is validated against the schema of Debian 12's libvirt 9.0, without `<reconnect>`, which that
version lacks. The complete `<disk>` element was validated once against the schema of 11.3.
libvirt 9.0 also started `pc` and `q35` machines from the `<qemu:commandline>` element, and both
attached the volume.
