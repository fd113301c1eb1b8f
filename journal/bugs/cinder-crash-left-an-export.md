# The export of a crashed Cinder service blocked its volume

**Found by** an independent tester of the connectors (a model), with real Cinder services.

**How it showed.** A service crashed while it copied an image or restored a backup. Deleting the `error` volume then turned it `available`,
half written, and a restore from another host got a reservation conflict after 60 s.

**Cause.** Only `terminate_connection` ended the export `cinder-HASH`, and a crashed service never calls it. The export owned the volume.

**Fix.** If a volume has no attachment and only such exports, a deletion or revert deletes them first, and a new copy gets a handover.
They stay while a copy is running: a backup or restore in Cinder's database, a migration, or an image copy in the driver's process.

**Options.** The volume's status cannot tell of a running copy, because a forced deletion overwrites it. An open NVMe connection cannot either, because the kernel's
outlives a crashed service. Deleting other hosts' exports when a copy starts would end a migration's beside a backup; a handover ends none.
A first version kept the export of a migration's target while its source was `migrating`, but Cinder deletes a failed target in that state.

**Cost.** One more query of the volume for a copy, a deletion or a revert. With active-active `cinder-volume`, an admin's forced deletion can end another process's image copy.

**Tests.** `test_leftover_export_of_cinder.py`.
