# A shutdown lost the cache of a file system on an NVMe export

**Found by** an independent tester of the connectors (a model), from the units.

**How it showed.** A host with systemd mounted an export by hand, wrote two files and shut down. The gateway's unit stopped first, and neither file reached the volume.

**Cause.** systemd orders a mount without `nofail` or `_netdev` before `local-fs.target`, so it unmounts it after every ordinary service has stopped.

**Fix.** The gateway's unit pulls in `catena-unmount-nvme.service`, which stops before any node. During a shutdown of a host that has a Catena device, it waits until no
other unit is stopping, and then unmounts and flushes each such device and those built on it.

| Option | Verdict |
|---|---|
| Order `catena.target` before `remote-fs-pre.target` | Covers only `_netdev` mounts, and makes a cycle for a node whose data is on one. |
| Order it before the mount, by a drop-in or `blockdev@.target` | A cycle: the mount precedes `local-fs.target`, which precedes the gateway. |
| Let the gateway outlast the shutdown's unmounts | The network and the host's storage servers stop before those too. |
| Unmount at once, and retry while it is busy | A service that opens its files only as it stops would write below the mount point. |
| Unmount at every stop of the unit | `systemctl restart 'catena-*'`, the documented upgrade, would unmount. |

**Cost.** On such a host, the nodes stop after the slowest service. If a mounted volume is stalled, the shutdown also waits for this unit's timeouts of 90 s.

**Test.** `test_host_shutdown.py` boots systemd with the packaged units and the kernel's initiator. The gateway runs outside that machine, and its unit switches the machine's network.
