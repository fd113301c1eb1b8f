# Mount points and the gateway's user

**An unmounted disk** and an emptied data directory look the same, and the second must start: it is how a disk is
replaced.

| Option | Why not |
|---|---|
| Format only with a flag | Breaks the documented first start and disk replacement |
| Ask the config service whether the server had a disk | It had one in both cases |
| **Remember the mount point outside the data directory, and read `/etc/fstab`** (chosen) | |

The record covers disks that are mounted by hand or by a unit, and fstab covers the very first start. The mount
point is found by comparing device numbers. `STATX_ATTR_MOUNT_ROOT` would be simpler, but systemd's sandbox makes
`StateDirectory` a bind mount, so `/var/lib/catena` would always look mounted.

**The gateway's user.** `LoadCredential=` renames the files, and a plain `chown` breaks the documented copy as
the user `catena` at the next key rotation. So the unit runs `catena gateway grant` as root: the configuration
keeps its owner and gets the gateway's group. The socket had to stay open to the user `catena`, or a QEMU that runs
as that user could not reconnect after the upgrade. A new supplementary group would not reach a running process,
so the data directory is set-group-ID and the socket inherits the group `catena`.

The test runs the command and a gateway under two other users. It does not run systemd.
