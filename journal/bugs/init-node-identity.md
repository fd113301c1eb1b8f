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

**A server that replaced a removed one without an `init` in between** kept the id and stayed removed. The inventory, `nodes.toml` and the cluster are then the same as for a removed
server that will be readmitted with its data, so `init` cannot choose. A refusal had been rejected, because `servers = N` could omit only a host's last server, and so it would have
blocked key rotations for good. That was the real obstacle. `init` now asks the cluster in every run and refuses until each removed server is retired or readmitted, and a lowered `N` drops the
removed server instead of the newest one. Admitting a removed id that starts on a blank disk was rejected: a retired machine that is wiped and boots once more would get replicas.

**Cost.** A repeated `init` takes 3 s longer while the cluster is down.

**While the cluster was down, that check was skipped,** so the replacement got the removed id. `server remove` now leaves a record beside `nodes.toml`, which `server add` and the next `init` delete.
Without an answer, `init` retires a server only if that record and `--remove` agree, and refuses if it has just one of them. Refusing every `init` without an answer was rejected: it runs before the first start, and to replace a config host.
Trusting `--remove NODE_ID` alone was rejected, because a typo would retire a running server for good. A removal through the API or another directory, followed by an `init` that does not name the server, still keeps the id: nothing there knows of it.

**Tests.** `test_init_again.py`, and three cases in `deployment_test.cc`.
