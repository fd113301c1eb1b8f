# The documented backup overwrote the previous one

**Found by** an independent tester of the tools (a model), who ran the steps of `docs/backup.md` under libvirt.

**How it showed.** A gateway restart failed the backup job. The previous image was gone, and `volume import` accepted the
partial one.

**Cause.** The command wrote straight to the final name. A partial qcow2 image is valid, so the import cannot tell.

**Fix.** The steps write to another name and rename it after success. Only the document changed, so there is no test.
