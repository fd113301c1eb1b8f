# An import discarded its whole copy and named a false cause

**Found by** an independent tester of the tools (a model), on real processes.

**How it showed.** The name belonged to a deleted volume whose servers were down. After the copy, the import said that the config service was unavailable.

**Cause.** The creation checked the reservation of the temporary name instead of the final one.

**Fix.** It checks the final name, so the import fails before the copy and names the remedy.

**Test.** `test_import_checks_name_first`.
