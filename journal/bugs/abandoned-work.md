# The faults of abandoned work

`8ad1506` mixes speed work with fixes, fails lint and had undiagnosed failures. `1580658` returned the tree to 0.2.0. Each of
its faults was then looked for on the main branch.

| Fault | On the main branch |
|---|---|
| Seed 50052 read zeroes | Its cause was never there; see [spread-tombstone.md](spread-tombstone.md). |
| `test_rollbacks.py` and the fence test of a lone witness failed now and then with EPERM | The removal case failed so once at `b385d2f`, at a load of 120. `6a8c491` keeps a rollback from fencing a new client. |
| A test of two slow servers in one chain always failed | The test is absent, but the fault is there, as a known issue. |
| Two zone drills failed at a load of 160 | Not reproduced at a load of 120. |
| One TLS handshake failed | Possibly a gateway that had no credentials yet, which `1ab7b3a` fixed. |
| `status` was ok while a read waited for 8.8 s | Three causes of such a status were fixed, in `2967eab` and `4be3134`. Which one this was is unknown. |
| The audit's `pace_rejoins` did not heal | Not rerun. The symptom resembles the saturation that `4c4b0d5` fixed. |
