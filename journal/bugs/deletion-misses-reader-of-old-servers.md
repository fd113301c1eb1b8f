# During an upgrade, an unforced deletion missed a reader on a silent gateway

**Found by** an independent tester of the deletion's guard (a model).

**How it showed.** The servers that reported a volume still ran 0.3.0. A gateway that had had a reader was cut off from the config service, and a machine opened the volume there.
`volume delete` succeeded without `--force`, and the machine's reads stopped.

**Cause.** 0.3.0 does not report a further reader on a gateway that it already lists, so the leader trusted that gateway's report from before the cut.

**Fix.** Until the zone has format 4, each listed gateway must report after the command's start.

**Cost.** Until then the check takes up to a second, and needs `--force` while a gateway is down on which the volume was last read.

**The first fix left a race,** which its author saw and which then showed on real processes: the gateway reported no client, was cut off, and opened a reader before the seals.
The seal's report of 0.3.0 omits that reader too. Before format 4, each listed gateway must now also report after a member has been sealed. That costs up to another second for each
1,024 volumes that have had a reader. A server of 0.3.0 serves no clone while it is sealed, so a tester measured a stall of 1 s for the clones of a deleted parent, instead of 12 to 28 ms. `spec/deletion.pml` has the first fix as the mistake `GATEWAY_REPORT_PRECEDES_SEAL`.

**Renaming and salvage** share the first check, so they see every reader that opened before the command. One that opens during the command escapes them in format 4 too,
and [loses no data](client-between-check-and-deletion.md). That is from reading the code.

**Test.** `test_deletion_misses_reader_in_mixed_chain.py`.
