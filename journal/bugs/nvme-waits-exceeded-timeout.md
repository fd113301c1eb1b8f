# Waits of NVMe commands outlasted Linux's timeout

**Found by** an independent tester (a model), with a Linux guest as the host.

**How it showed.** A held write never failed, and a deep queue on a limited volume reset its controller every 31 s.

**Cause.** The reset after 30 s ended the hold, whose limit is 60 s. The target offered 512 commands of 1 MiB whatever the limits.

**Fix.** An export's hold continues if the write returns within 30 s. The number of queues and the transfer size follow the
limits, so that full queues drain in 10 s.

**Options.** Failing a held write at 25 s would precede the expiry of a silent owner. A smaller queue is the direct limit, but as
I recall Linux's driver it keeps the depth of its first controller, and would overrun a later one; I did not try it.

**Cost.** A lowered limit can cause one reset, and a raised one keeps the smaller transfers until the next connect. Limits below
40 KiB or 5 requests a second still time out.

**Tests.** `IdentifyTest`, `ClientTableTest.HoldOfAnNvmeExportOutlastsTheResetsOfItsController`. The reproductions on real
processes passed with the fix, and were too slow to keep.
