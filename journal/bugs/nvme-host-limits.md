# Two open faults of an NVMe host

**Found by** an independent tester of the connectors (a model), from the code. None has a fix yet.

**Another user can listen on the port of a stopped gateway.** Shown for the bind (`test_port_of_stopped_gateway.py`); the kernel's reconnect to such a listener was not run.
These fixes were considered and not built:

| Option | Obstacle |
|---|---|
| A port below 1024 | Connected kernels and Cinder's stored attachments keep 7409, and `host start` runs without the capability. |
| systemd's descriptor store | It covers a crash and a restart, but systemd 252 closes the socket when the unit is stopped. |
| A socket unit | The port is in the node's file, so `catena init` would have to write units, and the kernel's reconnect would start a gateway that an operator has stopped. |
| A second service that binds the port with `SO_REUSEPORT` and does not listen | The gateway would need that option too, so two with one address would share its connections instead of failing, and one of 0.3.0 could not start beside it. |

The nftables rule in docs/nvme.md was run in a network namespace: the permitted user's listener answered, another's did not, and a closed port still refused.

**Limits below 5 IOPS or 40 KiB/s outlast Linux's timeout** (`IdentifyTest.FullQueueOfAVolumeWithAVeryLowLimitStillOutlastsTheHostsTimeout`). A smaller MAXCMD was not tried:
Linux keeps the queue size of its first controller, so it would not help a connected host, and would slow one whose limit is raised later.
