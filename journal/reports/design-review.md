# Design review

One reader who had not written the code followed a write and a fault through it, and checked the whole
tree for cycles, repetition, dead code and naming.

## Following a write and a fault

Both can be followed, and each step is in one file. What was missing was the way from one step to the
next, because steps are joined by messages and not by calls. `docs/architecture.md` now lists the
functions in order.

Two things still slow a reader down:

- `Zone` names two classes: the config leader's state, and the recovery scheduler's view of it. The
  second keeps the policy free of the first, and their namespaces differ.
- `Replicator` also carries space credit, since it travels in the same messages. A separate class would
  share most of its state.

## Dependencies

The `#include` graph of production code between directories has no cycle. Test support in `gateway`,
`http`, `storage` and `store` includes the simulator's runtime or `deploy`, and only tests link it.

## Logic that was written twice

A search for runs of six equal or equally shaped lines found 52 pairs. One was literal, the overrides of
`Store`, and the rest were message definitions, tables and lists of constants. None was repeated logic.
The real repetitions were shorter or worded differently, and were found by listing the functions that
have the same name in several files.

| Logic | Copies | Now in |
|---|---|---|
| Splitting `host:port` | 4 | `base/host_and_port.h` |
| The largest valid block range | 2 | `base/block.h` |
| Saturating subtraction | 2 | `base/arithmetic.h` |
| Which errors a client retries | 2 | `base/error.h` |
| A command-line option with a parser | 2 | `command/command.h` |

`tests/audit` repeats some test helpers on purpose: it must not share code with what it checks.

## Dead code and libraries

A count of the uses of every name in a header, and of every field of the messages between nodes, found
one unused constant. The NBD server, the socket layer and the load generator's NBD client are the
project's own because they run on its event loop. The last could use libnbd, which would make it
independent of the server's `protocol.h`; that was not tried, and `tests/audit` uses libnbd.

## `bench` and `deploy`

A later review read both line by line, together with the code for delegated chain changes, delayed
commits, the packed etcd log, stale reads and the threaded transport. It found no repeated logic: the four
pairs that the search listed in the new code are alike in shape only. One function,
`Stream::get_input_size`, is used only by tests.

| Finding | Change |
|---|---|
| `local_cluster.cc` both generated an inventory and controlled processes | `local_inventory.cc` |
| `cluster_secrets.cc` both stored the secrets and wrote each node's files, so the pure planner included it | `credential_files.cc` |
| `begin`, `finish`, `note_progress`, `handle_transition` | `begin_access`, `finish_access`, `record_progress`, `handle_open_or_close` |

`bench::Worker` runs both the passes and the load. They share the count of outstanding requests and its
timeout, so it stays one class. `drill` and `recovery` were read only where they changed.

## Vocabulary

| Was | Is |
|---|---|
| room | free space, usable space |
| earmark | reservation |
| obstacle | blocker |

## Checks that had been weakened

Each change of a test or checker was compared with the promise and with what it replaced.

| Check | Finding | Now |
|---|---|---|
| Fencing, in the simulator | A correction had removed the rule that a pending write of an older session cannot follow its successor's write, because an attach can make it valid again. That left the main case, a paused gateway, unchecked. | The rule holds until that gateway's next session change. A write that was refused as fenced must stay invisible too. |
| The store's crash test | It went from one prefix of all mutations to one per volume, when small writes began to overtake large ones. A server's highest revision relies on an order across volumes. | That order is in the contract and has its own test. |
| Replica digests, in the drills | They were compared only at equal commit indexes, so a replica that was behind passed. | All digests must be equal. |

Two changes were accepted with a reservation:

- The simulator's overload phase runs before any fault, so I9 is not checked for overload during a
  recovery.
- A test of an idle volume now waits 2 s for the volume to be idle. Its assertions are unchanged.

The later review compared these changes in the same way:

| Change | Verdict |
|---|---|
| The simulator's I1, I3 and I5 accept an epoch that a head has activated | As strict. They also require that no commit skips an epoch with I/O, and that no member of such an epoch is deleted. The head's own steps are inferred from its requests. |
| The simulator's config outage: 15% of seeds, during background changes, then crashes | Stricter |
| Mutations and the Spin model | As strict. A reader may also be in the delegated epoch, and must still hold every acknowledged write. |
| The drills' config probe accepts stale answers and includes elections | **Weaker at first**: a period without a leader passed in every scenario. Now only the two scenarios that remove the leader accept a stale answer, so it is stricter than before. |
| The drills' missed blocks end at each replica's own rejoin; `rejoin` is judged; an earlier deadline counts | Stricter, but at first wrong: recorders counted in windows of 1 s and omitted the first, so a 2.5 s outage failed at 1.55x. With windows of 1/300 of the run, four runs measured 0.94x to 0.96x. The limit is unchanged. A second reader confirmed that the count is a lower bound of the missed blocks at any window length, so the check never allows more than the promise. It does allow more than with windows of 1 s, by the blocks of at most one window. |
| The flow model counts no writes while a chain has no full member | Correct: such a chain serves none. No limit changed. |
| The audit's config checks | Stricter: they cover faults of the config service, and lost changes |
| The etcd watch test provokes a missing revision instead of a missing event | As strict, with `leader_key_test`, which omits and repeats every event |
| The redirect test stops the follower instead of counting three requests | As strict for remembering the leader. Hedged reads have no fixed count. |
| The quota alarm test expects exit status 3 instead of 1 | As strict: the same message is required |
| Integration tests repeat a command that exits with status 3 | As strict: only a current answer is asserted on, as before. The wait may last 120 s instead of 30 s. |
| `CongestionWindowTest` allows 4 queued transfers instead of 3 | **Looser**, by design: the window is now three minimum latencies instead of two ([gateway-flow-control.md](../design/gateway-flow-control.md)) |

## The simulator, the drills and the deployment code

A later read covered these three, and the headers of the data path.

| Finding | Change |
|---|---|
| `FaultInjector` also acted as the operator and the guests | `UserActions`. Seeds 1 to 20 keep their digests |
| `scenario_test.cc` held its fixture and the tests of delegated changes | Three files |
| `apply_decision` repeated `erase_elements` | The function moved to `wire` |
| `resolve_socket_path` resolved nothing, although its comment said so | `drop_unbindable_socket` |
| `config_storm` waited for ever if its cut left fewer than two servers | It refuses such a cut |

A search for declarations without a user, for comments that name no existing identifier, and for cycles between
components found nothing to change.
