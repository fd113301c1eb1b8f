"""A machine that starts with a renamed volume's former name is refused, or survives a gateway
restart.
"""
import pytest

RECONNECT_TIMEOUT = 20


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
