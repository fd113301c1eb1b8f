# A snapshot lookup of long ago made a revocation need `--force`

**Found by** code review of [the guard for snapshot readers](revocation-missed-snapshot-reader.md).

**How it showed.** In the simulator, a gateway opened a snapshot, reported no reader for 90 s, and fell silent. `credential revoke` was then refused for that tenant.

**Cause.** A member lists each gateway that has looked up a snapshot until its next seal, which on a healthy chain never comes. After 32 gateways the list stands for all of them.

**Fix.** The status has the age of each gateway's last lookup. One that preceded the gateway's last report by a minute is ignored, because that report would have had its reader. NBD's negotiation ends after 30 s.

Letting the servers drop old entries was rejected. They do not know since when a gateway has been silent.

**Cost.** Up to 9 bytes in a status for each listed gateway.

**Test.** `RevocationGuardTest.SnapshotLookupLongBeforeTheGatewaysLastReportPreventsNoRevocation`.
