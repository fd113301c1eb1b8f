# An export's age depended on the gateway's wall clock

**Found by** an independent tester of the connectors (a model), from the code, and then shown with the program.

**How it shows.** An export has read, and another client has written since. Its gateway loses the file `clients` and its copy, and that host's date is behind
the config leader's by more than the export's age at the loss. The export then counts as new, and its write succeeds.

**Cause.** `get_start_time` in `src/nvme/server.cc` subtracts the leader's `creation_time` from the gateway's own wall clock.

**Fix.** Each reply of the config service has its Unix time, and the gateway takes an export's age from that and its own monotonic clock. It adds the round trip, so an export
looks older, never younger. Before the first reply every export counts as older than the file. Only with a config service of 0.3.0 does the gateway use its own date.

**Cost.** Ten bytes in each reply. A gateway whose file is incomplete, and that has not reached the config service since its start, takes an export without a record for one with an unknown past.

**Test.** `test_export_age_uses_wall_clock.py`, which failed before.

## The fix outdated a new export in a config outage

An independent tester (a model) restarted a gateway during a config outage, and then connected a new export for the first time. The gateway knows no time before the first reply, so it takes the export for older than its file `clients`,
and refuses its writes for good if that file is younger than the zone's first volume. Refusing every connection as busy would also hold the exports that the file knows, which must work in an outage.
So the gateway refuses only an export without a record, and only if the file is that young. Such a first connection now needs the config service.
`test_first_connection_without_config_service.py` has both cases; the first failed before. No further tester has seen this fix.
