# Deleting a missing export reported an unknown outcome

**Found by** an independent tester of the connectors (a model), from the code, and then shown with the program.

**How it showed.** `nvme delete` of a host without an export printed "outcome unknown: ... the request may have taken effect".

**Cause.** The command sends the deletion even then, to wait for an earlier one. Any error after a request that has succeeded counts as an unknown outcome.

**Fix.** That request names a host that no export can have, so it cannot delete one that is created just then, and it does not count as the command's change.

**Cost.** A second connection to the config service in that case.

**Test.** `test_commands_and_api_manage_exports_and_refuse_bad_input` in `test_nvme_exports.py`.
