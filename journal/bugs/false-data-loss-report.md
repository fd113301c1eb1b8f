# `status` reported intact blocks as lost

**Found by** an independent tester of replication (a model).

**How it showed.** The only full member had damaged blocks, and the two others had missed one unrelated write. `status` said
DATA LOST although both had the blocks, and the runbook says to overwrite lost blocks.

**Cause.** A block counted as lost when every full member had reported it. Partial members and retained replicas were ignored,
except that an unreachable one changed the wording.

**Fix.** It is lost only when, in addition, a full member has asked every other holder. If only unreachable holders are left,
the problem is critical and names one, but `lost_ranges` and the alert `CatenaBlocksLost` leave the block out.

**Tests.** `test_damage_report.py`, and `DamageReportTest` in `sim/cluster/repair_test.cc`.
