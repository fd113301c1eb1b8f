# A repeated `tenant delete` did not check its revocation again

**Found by** an independent tester (a model), on real processes.

**How it showed.** With every server down, the command failed because no server had the revocation. Its repetition said that the tenant does not
exist, which an operator takes for completion. The command also succeeded at once after a `credential revoke` that had failed in the same way.

**Cause.** It waited only for the credentials that the tenant still had.

**Fix.** It waits for the latest revocation under the tenant's name, also if the tenant is gone. "Does not exist" follows only once that is in force.
Answering a repetition with success was rejected: programs expect 404 for a deleted tenant.

**Cost.** The command reads every revocation record once.

**Test.** `test_repeated_tenant_deletion_checks_the_revocation_again`.
