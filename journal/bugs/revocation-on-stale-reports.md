# A revocation trusted a silent gateway, and overlooked a deleted volume

**Found by** an independent tester of the leads (a model), on real processes.

**How it showed.** An unforced `credential revoke` stopped a machine that had started on a gateway after that was cut off from the config service.
A forced one succeeded while the credential still opened a deleted volume, whose servers and gateway had heard of neither command.

**Cause.** The guard accepted a gateway's report of any age. The delivery counted only the members of the tenant's volumes, which a deletion clears.

**Fix.** Beside a silent gateway, the guard asks the chains of the tenant's volumes, as that of a deletion does. The delivery also counts a deleted
volume's last members until one has confirmed, and the members of an unrecorded successor.

Refusing beside any silent gateway was rejected: in a large zone one is nearly always down, so every revocation would get `--force`.

**Cost.** Beside a silent gateway, a status of each member of the tenant's volumes. A client there counts whichever of the tenant's credentials it uses.

**What remained.** A client that read only a snapshot [left no trace in the chain](revocation-missed-snapshot-reader.md).

**Tests.** `test_revocation_misses_unreported_client.py` and `test_revocation_overlooks_deleted_volume.py` in `tests/system/guards/`.
