# Open: what a gateway cannot learn about a hidden process

**Found by** an independent tester of attachments (a model), and code review. Both faults need a gateway in its own PID
namespace or under `hidepid`, which knows a client only by a pidfd. No fix was built.

**Forked writers fence each other.** Only `/proc/PID/stat` says that a child has forked without `exec`. Merging all
children of one parent would give two QEMUs of one libvirt the same session, and both would write. They stay
separate clients, whose worst result is EPERM.

**A volume stays attached after its client died while the gateway was down.** A pidfd does not outlast the gateway, and
a process of an outer namespace has no id by which to open another. Taking it for dead would lift the fence of an idle
machine. `volume attach` passes over such a client as it does over a [lost remote one](attach-selected-lost-client.md).

**Tests.** The two expected failures of `tests/system/ownership/test_gateway_in_pid_namespace.py`.
