# Two API changes were not safe to repeat with their idempotency key

**Found by** an independent tester of the clients (a model).

**How it showed.** The leader was killed during `POST /v1/volumes`. The repetition got 409 for its own volume, for good, and a
batch stayed at 4,096 of 6,000. A repeated `DELETE /v1/tenants/NAME` got 404, or deleted a newer tenant of that name.

**Cause.** A request that has no recorded result runs again. A creation recognized its volumes only by `request_id`, which the
command line sets and the documented header did not. The start record listed only volumes. The earlier tests repeated deletions of
volumes after an interruption, and the other changes only after their result was recorded.

**Fix.** A creation without `request_id` derives one from its key and its fields. A tenant's deletion records the tenant's id.

A second tester found that the repetition then succeeded without checking the revocations. `d2f247a`, written at the same time for
another bug, closed that.

**Tests.** `InterruptedCreationSucceedsOnlyForTheSameKeyAndRequest` and
`InterruptedTenantDeletionSucceedsAndNeverReachesANewerTenant`, which failed before the fix.
