# During an upgrade, an unforced deletion missed a reader on a silent gateway

**Found by** an independent tester of the deletion's guard (a model).

**How it showed.** The servers that reported a volume still ran 0.3.0. A gateway that had had a reader was cut off from the config service, and a machine opened the volume there.
`volume delete` succeeded without `--force`, and the machine's reads stopped.

**Cause.** 0.3.0 does not report a further reader on a gateway that it already lists, so the leader trusted that gateway's report from before the cut.

**Fix.** Until the zone has format 4, each listed gateway must report after the command's start.

**Cost.** Until then the check takes up to a second, and needs `--force` while a gateway is down on which the volume was last read. A reader that opens between that report and the seal is still missed.

**Test.** `test_deletion_misses_reader_in_mixed_chain.py`.
