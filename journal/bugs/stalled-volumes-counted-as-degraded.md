# Volumes that could not serve were counted as degraded

**Found by** an earlier check of the product (a model), which left only a note.

**How it showed.** The whole zone had restarted, and fewer than half of the servers were back. `status` counted each volume with one returned member as degraded.

**Cause.** A volume with a copy was unavailable only if its chain change had recorded a blocker. A leader that waits for a majority attempts no change, so it records none.

**Fix.** Once that wait has lasted 3 s, a volume with a member that is not active is unavailable, in the counts and in `volume list`.

**Cost.** Each `status` visits every volume during that wait. The first 3 s are left out, so that an election does not pay for it.

**Test.** `test_volume_is_unavailable_while_the_config_service_awaits_a_majority`.
