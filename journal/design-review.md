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

`bench`, `deploy`, `drill` and `recovery` got these mechanical checks, but were not read line by line.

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

Three changes were accepted with a reservation:

- The simulator's overload phase runs before any fault, so I9 is not checked for overload during a
  recovery.
- A test of an idle volume now waits 2 s for the volume to be idle. Its assertions are unchanged.
- The drills and the audit exclude elections from the config service's 2 s, although the promise says
  "throughout".
