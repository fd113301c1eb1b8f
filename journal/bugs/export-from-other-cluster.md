# An export returned another cluster's volume

**Found by** an independent tester of the tools (a model).

**How it showed.** `export --cluster X` on a host of cluster Y wrote Y's volume of the same name and id.

**Cause.** All deployments have the same socket paths, and any socket that existed was taken for the cluster's gateway.

**Fix.** Import and export read the `owner` file beside the socket, which names the node and the cluster, and is now
readable by all. A cluster id in the export name was rejected: gateways of 0.2.0 would refuse it during an upgrade.

The first version broke backups by the user `catena` between the installation and the gateway's restart, because the
file was still private. A tester found that. The check is skipped in that interval.

**Tests.** `test_export_other_cluster.py`.
