# `volume export` fails while the leader hears no member (open)

**Found by** an independent tester of the tools (a model). Version 0.2.0 exported such a volume.

**How it shows.** The chain serves its gateway, but all its servers are cut off from the config service. The export fails unless it has `--force`.

**Cause.** The [check for a transient writer](export-with-transient-writer.md) asks the members for their written bytes through the leader, and an operator's machine reaches them in no other way.

**Not fixed.** Skipping the check would again allow an inconsistent image with exit status 0. Asking through the gateway needs an NBD extension.

**Test.** `test_export_while_the_leader_hears_no_member` is expected to fail.

**Further options, not built.** The gateway's cached commit index cannot serve, because the export's own connections raise it. A query from the leader through a gateway to the head
would work, and needs two new messages and a new format gate.
