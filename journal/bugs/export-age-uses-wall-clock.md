# An export's age depends on the gateway's wall clock (open)

**Found by** an independent tester of the connectors (a model), from the code, and then shown with the program.

**How it shows.** An export has read, and another client has written since. Its gateway loses the file `clients` and its copy, and that host's date is behind
the config leader's by more than the export's age at the loss. The export then counts as new, and its write succeeds.

**Cause.** `get_start_time` in `src/nvme/server.cc` subtracts the leader's `creation_time` from the gateway's own wall clock.

**Proposed fix,** not built. The leader sends its Unix time beside `first_volume_age_ns`, and the gateway takes an export's age from that and its boot clock.
Only with a leader of 0.3.0 would it use its own date.

**Test.** `test_export_age_uses_wall_clock.py`, expected to fail.
