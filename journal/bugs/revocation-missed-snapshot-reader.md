# An unforced revocation stopped a snapshot's reader on a silent gateway

**Found by** the author of [the guard](revocation-on-stale-reports.md) (a model), by reading the code.

**How it showed.** A backup opened `VOLUME@SNAPSHOT` on a gateway that was cut off from the config service. `credential revoke` then succeeded without `--force`.

**Cause.** For a silent gateway the guard asks the chains. A snapshot's reader appends no record, so the owner table does not have it.

**Fix.** A gateway asks the chain for the snapshot table before it opens a snapshot. Each member remembers those gateways until its next seal, and lists them in its status.
For a volume with snapshots, the guard needs that list from every member, and a chain that has not changed since the silent gateway's last report.

| Option | Outcome |
|---|---|
| A log record for each reader | Rejected. A write would outdate it, and it would prevent deletions and reverts |
| Refuse whenever the tenant has a snapshot | Rejected. In a large zone some gateway is nearly always down |

**Cost.** Beside a silent gateway, a revocation also needs `--force` if a volume with snapshots has changed its chain since, or has an unreachable member.

**Tests.** `test_unforced_revocation_stops_no_snapshot_reader` and `RevocationGuardTest`.
