# Backup of the metadata

**Problem.** A rebuild recovers volumes and chains from the servers, but quotas, credentials, labels and settings exist only in etcd.

| Option | Result |
|---|---|
| A snapshot of etcd | It holds old chains, so it needs a rebuild anyway, and its restore must stop all members and match their identities. |
| A script of ordinary API calls | No call returns a pre-shared key, and a re-created credential refuses the certificates of the lost one. |
| **The records that servers lack, merged after a rebuild** | Chosen. The merge only adds, so it is repeatable and cannot undo a later change. |

Servers keep about 100 revocations on disk, so a backup's credential may have been revoked since. It returns suspended, and `resume --all` is refused.
Usage totals are left out: they restart at zero, and adding the saved ones would not be repeatable.
