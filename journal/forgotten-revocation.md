# A rebuild let a revoked credential be resumed

**Found by** code review.

**How it showed.** A credential was revoked, etcd was restored from an earlier backup, and `credential resume --all` after
the rebuild made it valid again.

**Cause.** Only etcd stores revocations.

**Fix, in part.** Each storage server keeps the last 1,024 revocations in memory, to relay them to gateways. It now reports
them to a rebuild, which revokes them again. That has no cost.

**Still open.** If every server has restarted too, no record of the revocation remains. The credential is then only suspended, and the
operator must repeat the revocation from the change log. A server's metadata slot of 4 KiB has no room for the identities, so storing them needs a new disk format.

**Tests.** `RebuildTest.RevocationThatOnlyTheServersRememberIsRestored`, and for the open case `RevocationIsForgottenIfAllServersRestartToo`.
