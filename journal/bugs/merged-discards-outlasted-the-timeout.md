# Merged discards outlasted Linux's NVMe timeout on a limited volume

**Found by** an independent tester of the connectors (a model), with a minimal NVMe host.

**How it showed.** With `--iops-limit 40`, 8 Dataset Management commands of 256 ranges took 51 s, and Linux resets a controller after 30 s.

**Cause.** Each range was charged as a request, but the queues are sized for one request per command.

**Fix.** Only the first range of a command is charged.

**Options.** A limit of one range for each command (DMRL) would keep the charge exact. But it could not help a host that is connected when the limit is set,
or a command that it has merged already, and for all volumes it would slow every discard.

**Cost.** A limited volume can trim up to 256 ranges for each request of its limit.

**Test.** `test_deallocation_exceeds_host_timeout.py`.
