# Second review of changed checks

A reviewer who wrote none of these changes (a model) read every change to tests, simulator checks, drill checks and Spin models
from `37b3ab01` to `7f964964`. Nothing was built or run. [The first review](review-of-changed-checks.md) has the earlier changes.

## Verdicts

| Change | Verdict |
|---|---|
| The simulator checks a possible loss for each replica, and races a client with a deletion | Stricter |
| `freshness.pml`, `ownership.pml` | Stricter: they gain transitions and mistakes, and lose no assertion |
| Inverted known issues, removed `open_bug` markers, and new cases for trims and rebuilds | Stricter, except for the removed gateway below |
| `test_export_consistency.py` holds a chosen read in a proxy | As strict, and independent of timing |
| The log's rate in `test_nbd_protocol.py`; 40 writes at 5 IOPS for a clone | Stricter: the first now exceeds the rate, and the burst is a smaller share of the second |
| `test_session_backlog.py` takes its baseline from a second cluster | As strict. A first version sampled for longer, which diluted the median; the 3 s are restored |
| Waits for logs, listeners, a flattening and the drill's observer; longer timeouts of preconditions and in `AdminClientTest`; `nosoftlockup` | As strict: no assertion changed |
| `FlatteningTest` has space for all 66 clones, and waits for each | Stricter. The old test depended on which clone won a race |
| `SchedulerTest.CorrelatedFault...` and a dashboard test turn rebalancing off | As strict for their subjects. Replacements do not depend on that setting |
| Tests of a gateway that has forgotten its clients also remove the copy in /dev/shm | As strict |
| `test_exhausted_store_with_two_snapshots.py` opens an archive | The same assertion, on one state instead of a varying one |

## What stays looser

| Check | What it no longer finds | Does it hide a fault? |
|---|---|---|
| `test_sub_block_trims_destroy_stores.py` with a shortened chain | Free space and health after the deletion are an expected failure | It records [an open bug](../bugs/full-store-outside-its-chain.md) |
| `test_slow_volumes_do_not_delay_a_large_read` allows 8 s instead of 2 s, on a slower link | A first split after 4 to 10 s; the design is 2 s | None known. Only arithmetic shows that the original bug fails it |
| `test_repair_coverage_limit.py` allows 240 s instead of 120 s, and 30 s without progress | A copy that takes twice its usual 116 s | No: its subject is the data |
| `test_long_export_names.py` tolerates expired negotiations | On a slow machine it may miss its trigger, and then only warns | None known |
| `test_removed_gateway_stays_removed` waits for a stable revision | A loss of etcd's data just after the removal | That case would only cause a warning |
| Two dashboard tests use the keyboard | A click that misses the checkbox | A minor one: the checkbox moves when a problem appears |
| The simulator runs a deferrable timer at its latest time | Faults of an early delayed commit or progress check | None known. Only real processes run them early |
| The flow simulation ignores a status request for a missing replica | A needless request | None known |

## New tests

None is without an assertion. Two have a weakness:

- The control of `test_two_blank_starts_outdate_original.py` must open its disk within 10 s of a rebuild, which a starved machine may miss.
- `test_parent_deletion_stalls_clones.py` does not check the result of its deletion, so it also passes if the command never reaches the leader.
