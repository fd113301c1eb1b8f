# A suspended credential detached a running machine's volume

**Found by** code review, and shown on real processes.

**How it showed.** After `config rebuild`, `volume delete` needed no `--force` for the disk of a remote TLS machine that was
waiting for `credential resume`.

**Cause.** The gateway released the session of every connection that it closed for its credential, because a revoked client cannot
return. A suspension looks the same to it, and so does a gap in the relayed revocations.

**Fix.** That rule is removed, so such a client counts as lost. Telling the gateway which credentials are only suspended would have
added a protocol field to save one flag.

**Cost.** After a revocation the volume stays attached until another client writes, as in 0.2.0.

**Test.** `test_suspended_credential_keeps_its_volume_attached` in `tests/system/ownership/test_name_reuse_after_rebuild.py`.
