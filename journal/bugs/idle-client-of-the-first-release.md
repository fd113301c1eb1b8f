# A fenced VM of 0.1.0 that idles through the upgrade can write again

**Found by** an independent tester of the last fixes (a model). Open; no fix was tried.

**How it showed.** A remote TLS VM was fenced under 0.1.0, its successor quit, and the cluster was upgraded. The VM's next write
was acknowledged. It also overwrote a successor that started and quit after the upgrade. A running successor is safe.

**Cause.** An idle QEMU reconnects only with its next request. Version 0.1.0 recorded no clients, so that handshake looks like the start of a
new VM with old arguments, which `test_new_tls_machine_writes_after_upgrade` requires to work while the volume is unused. Refusing
both would close this, and would give every such VM `EPERM` at its first start after the upgrade.

**Test.** `test_idle_tls_machine_stays_fenced_through_the_upgrade`, an expected failure.
