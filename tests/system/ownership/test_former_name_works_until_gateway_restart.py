"""A machine that starts with a renamed volume's former name runs, and hangs at a gateway restart.

Promises (docs/nbd.md, Lost connections and Errors): a client keeps its volume through reconnects
and gateway restarts, and a fault never fails its requests. A renamed volume needs its new name
(docs/tenants.md), so the former one must either be refused or keep working.

What goes wrong: after `volume rename old new`, a machine is started with its saved arguments
(`old:ID`). The gateway accepts it, and it runs normally for any time. At the next restart of the
gateway, as in an upgrade, its reconnects are refused and its I/O hangs, while `catena status` is
OK. The volume cannot be renamed back either, because it has a client.

Cause: `Gateway::find_bound_client` (src/gateway/gateway.cc) accepts a pinned name from the stale
entry of `volume_ids_`. `ClientTable::add_session` (src/gateway/client_table.cc) records the
volume's current name, not the one that the client has used, so `restore_sessions` indexes the
session only under the new name, and possibly on another thread.
"""
import pytest

RECONNECT_TIMEOUT = 20


@pytest.mark.open_bug("former_name")
@pytest.mark.parametrize("uses_former_name", [True, False], ids=["former_name", "control"])
def test_accepted_machine_survives_a_gateway_restart(start_cluster, uses_former_name):
    cluster = start_cluster(3)
    cluster.run_command("volume", "create", "old", "--size", "1M")
    saved_arguments = cluster.get_qemu_arguments("old")
    machine = cluster.start_qemu(saved_arguments)
    machine.write_block("A")
    machine.quit_process()
    cluster.run_command("volume", "rename", "old", "new")

    machine = cluster.start_qemu(saved_arguments if uses_former_name
                                 else cluster.get_qemu_arguments("new"))
    if uses_former_name and not machine.is_open:
        return  # A refusal at the start is correct too.
    machine.write_block("B")
    cluster.stop("gateway-1")
    cluster.start("gateway-1")

    assert machine.try_write("C", RECONNECT_TIMEOUT), (
        cluster.run_process("status").stdout
        + cluster.run_process("volume", "rename", "new", "old").stderr)
