# Imports that are right or refused

**Problem.** `volume import` exited 0 for a qcow2, vmdk or vdi file that was cut in half, because QEMU's block
layer reads zeroes beyond the end of a file. It imported `.xz` and `.ova` files as raw disks, and a killed import
left a healthy-looking volume under its final name.

**Truncation.** No single qemu-img command is enough:

| Check | Finds | Misses |
|---|---|---|
| `qemu-img check` | qcow2 clusters that lie wholly beyond the end | A cut within the last cluster; it does not compare vdi blocks with the file's size |
| The highest offset of `qemu-img map` | Any uncompressed data beyond the end | A cut inside a qcow2 L2 table, whose missing entries read as "unallocated" |
| Walking the qcow2 L1 table | That cut | |

All three run. We believed that truncated compressed data fails when it is decompressed. That was wrong: see
[truncated-compressed-image.md](../bugs/truncated-compressed-image.md).
The test cuts seven kinds of image at five or six points each.

**Containers** are refused rather than unpacked: an image needs random access, so unpacking needs scratch space
of unknown size. A guest can put any magic at the start of a raw disk, so `--format` overrides the magic or the
extension, but not both. Otherwise `--format raw disk.raw.xz`, which names the inner format, would be wrong again.

**Interruption.** A flag on the volume would have needed a rule in every gateway, and a way for the importer
around that rule. Instead the volume has a name that no request can choose, and is renamed in one commit. The name
is part of the record that servers hold, so it also survives `config rebuild`. The first version failed three
tests, about one import in four: when both names hashed to the same gateway thread, its cache knew the volume
only under the old one.

**Siblings found by reading the other commands.** An exported vmdk named the temporary file in its descriptor.
Every file that a command writes replaced a symbolic link, or even a device node. A full disk on standard output
was ignored. `server add` of a mistyped id created a server, and `volume list --tenant` of one printed an empty
list. `tenant certificate` still accepts an unknown identity: issuing the certificate before the credential is a
valid order.
