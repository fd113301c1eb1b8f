# A handover did not let the next write through

**Found by** an independent tester of the gateway (a model), on real processes.

**How it showed.** A qcow2 migration paused the guest if the source first wrote after the handover. A write after a handover could
get the refusal of an earlier one.

**Cause.** Any new writer counted as a third client. A write that acquired the volume before taking memory left its result for the
next write, if it got memory in another way.

**Fix.** A writer that connected before the target, and does not outdate it by their order, is its source. The Spin model has the
rule. A result is kept only while its write still waits.

**Cost.** An earlier third client passes for the source if nobody has owned the volume since the target connected, as it does
without a handover.

**Tests.** `test_handover_lapses_at_the_sources_first_write.py`, `test_write_after_handover_gets_earlier_refusal.py`.
