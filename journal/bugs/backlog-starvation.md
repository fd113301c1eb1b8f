# A connection's first write waited for as long as a sibling read

**Found by** an independent tester of availability (a model), on real processes.

**How it showed.** 18 s with two jobs of fio, and 30 s for a machine beside `nbdcopy`.

**Cause.** The write waited for 16 MiB of input, and a read request has 28 bytes.

**Fix.** It waits for what the socket held; see [abandoned-backlog.md](abandoned-backlog.md).

**Test.** `tests/system/gateway/test_backlog_starvation.py`.
