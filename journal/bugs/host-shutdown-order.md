# A host's shutdown lost its guests' unflushed data

The gateway's unit had no order against libvirt. At shutdown systemd stopped both together, so a guest that was asked to
power off could not flush, and QEMU waited for its reconnect until it was killed. At boot an autostarted guest raced
the gateway for the socket, and libvirt does not start a failed guest again.

| Option | Result |
|---|---|
| `Before=libvirtd.service virtqemud.service libvirt-guests.service` on the gateway alone | A storage server or config replica of the same host still stops under the guests. The gateway's unit cannot name them, because their instance numbers differ on each host. |
| `Before=machine.slice`, which holds every guest's scope | Not tried. That slice precedes `slices.target` and so `basic.target`, which every service follows: a cycle. |
| Rely on the `After=libvirtd.service` that libvirt gives each scope | systemd orders only units that have a job, so this is void while the daemon is stopped. |
| **One passive `catena.target` after every node, before libvirt's services and, by a drop-in, before `machine-*.scope`** | Chosen. Nodes need no order among themselves, because none is used after the guests have stopped. |

The gateway reports readiness once it listens, not once it reaches the cluster: a host must boot during an outage of the
zone. `open-timeout` covers the time in between. QEMU repeats refusals as well as failed connections, so a wrong
volume name now takes that long to fail, and libvirt starts guests one after another. That is why it is 60 s and not the
hour of `reconnect-delay`. libvirt's `<disk>` element cannot express it.

The test boots the real systemd and gateway in QEMU. Units with libvirt's names print the state of every node as they start
and stop.
With the former units, all three services start before the socket exists, and the gateway is gone before the guest stops. Without
the drop-in alone, it is gone if the daemon is not running.
