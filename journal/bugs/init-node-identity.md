# `catena init` renumbered servers, reused an id and assigned a port in use

**Found by** an independent tester of the tools (a model).

**How it showed.** After the documented backup of `secrets.toml` and `nodes.toml` was restored, all ids were assigned
again. A server added after a retirement got the retired id and stayed removed. A device added after one got a running
server's port.

**Cause.** `nodes.toml` was read only if `cluster.toml` existed. An id belonged to a slot for ever, and a port followed
from the index in the inventory.

**Fix.** `nodes.toml` is always read, and `init` refuses a directory with only one of the two files. It records each
server's port number, and that a slot has been retired. A file of 0.2.0 has neither, so the first run must have an
unchanged inventory. `init` also refuses a change of the number of config hosts, which the manual already ruled out.

**The first version had two new bugs,** which the next tester found within minutes. One `init` with a mistyped host name
retired the ids of running servers for good. No file tells a mistake from a retirement, so `init` now asks the cluster
whether the server was removed, and refuses if it gets no answer. And if the first run after the upgrade changed the
inventory after all, ports moved. They are now read from the generated files, and a retired server's are not reused
(`test_init_corrections.py`).

An `init` of 0.2.0 recorded a retirement only by deleting the server's generated files, so the id was reused after the upgrade. Such
an entry now counts as retired.

**Open.** If no `init` runs between a retirement and an addition, the server keeps its id and stays removed until `server add`. The inventory,
`nodes.toml` and the cluster are then the same as for a removed server that will be readmitted with its data, and which must keep its id. A refusal
would block key rotations for good, because `servers = N` cannot omit a server other than the last. The case `no_init` in `test_init_again.py` is expected to fail.

**Tests.** `test_init_again.py`, and three cases in `deployment_test.cc`.
