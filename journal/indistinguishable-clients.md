# Open: clients that the gateway cannot tell apart

**Found by** code review, and an independent tester of the clients (a model), on real processes.

**A rightful TLS writer got EPERM, or EIO under a reused plain name,** after its predecessor had died unseen.
[cookie-base.md](cookie-base.md) fixes both for QEMU through 8.0, and shows why they remain for other clients.

**An old client reaches a reused plain name.** If version 0.1.0 deleted the name, or a rebuild and the gateway have
both lost their records, nothing shows that it was ever reused. Refusing every process that is older than the
`clients` file would stop all machines in the upgrade from 0.1.0, which has no pinned names. One rule also still
compares two wall clocks. No fix was built.

**Test.** `tests/regression/fencing/test_indistinguishable_clients.py`. Its last case is expected to fail.
