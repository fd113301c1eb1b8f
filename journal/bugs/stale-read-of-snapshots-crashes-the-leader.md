# One stale read crashed the config leader

**Found by** an independent tester of tenants (a model).

**How it showed.** `GET /v1/volumes/NAME/snapshots` or `/position` with `Catena-Stale-After-Ms: 0` got `200 {}`, and the leader died. A tenant's
read-only token sufficed, and each successor died of the same request.

**Cause.** `ConfigService::answer_stale_query` passed the leader a callback that wrote to a local variable, and relied on a comment: that the leader
answers a query before it returns. These two queries were added later, and wait for the volume's chain.

**Fix.** The stale path calls `Leader::answer_query`, which returns a value and takes no callback, so no later query can repeat this. The leader
ignores the header of these two, since no replica has their answer in memory. Refusing them with 503 was the other option, but a healthy leader would then
refuse every such request with a timeout of 0.

**Cost.** None.

**Tests.** `test_stale_snapshot_listing_crashes_leader.py`, and `test_replicas_survive_every_operation_with_every_header` for the other requests.
