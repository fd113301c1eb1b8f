# Configuration files and credentials

## Problem

Nine hundred servers cannot be configured by hand, and a mistyped key that is silently ignored (a
recovery budget, say) shows only in a storm. A node must also start on an emptied data directory,
and a stolen gateway must not be able to administer the cluster.

## Decisions

**One schema for each file.** A `Schema` binds each key to a variable once. Loading, formatting,
`--set` and the unknown-key check all walk it. Separate reader and writer functions would list every
key three times. toml++ already accepts CRLF and a byte-order mark, so no code handles them.

**Generated node files, not the inventory on every host.** Each node could read the whole inventory
and pick its own entry. Then adding a server would change a file on every host, and each would parse
900 entries. A node file names only the config replicas; servers learn each other's addresses from
the config service.

**Node ids are recorded, not derived.** Numbering nodes in inventory order is simpler, but deleting
or reordering one host then renumbers all later ones, and every one of them refuses its store.
`nodes.toml` ties an id to a host name and a device path. Storage ids are never reused, because the
config service remembers removed servers. Config ids are reused, so that a replacement takes over
the etcd member of the same name.

**Two certificate authorities.** The first sketch had one. But etcd admits any client certificate
that its CA has signed, so a tenant's NBD certificate would have opened the metadata store. The
control CA signs only config replicas; the NBD CA signs gateways and tenants. Neither key is on a
host.

**No NBD on loopback TCP in a deployment unless asked for.** It would give every local user every
volume. Local clusters turn it on, because a URI to which a volume name can be appended needs TCP.

**qemu-img does import and export.** A copy loop on libnbd would handle raw images only and would
need its own hole detection and reconnects. The price is a run-time dependency that every VM host
already has. The format is never taken from the content: a tenant can write a qcow2 header whose
backing file is a file of the operator's host, and an export followed by an import would then read
it.

## Files as people save them

74 variants of an inventory, a cluster file and a node file (encodings, line ends, spacing, quoting,
non-ASCII text, missing keys) gave no misread and no crash. 51 loaded identically. The other 23 were
refused with the cause: host names outside ASCII, and text that is not TOML or lacks a required key.
