"""Silence does not release an owner for a revert, so the refusal names `volume attach`."""
import pytest

from volume_support import read_first_character


@pytest.mark.parametrize("is_gateway_killed", [True, False], ids=["dead_host", "control"])
def test_revert_is_possible_after_the_owner_has_died(cluster, is_gateway_killed):
    cluster.run_command("volume", "create", "v", "--size", "1M")
    machine = cluster.start_vm("v", "gateway-2")
    machine.write_block("A")
    cluster.run_command("snapshot", "create", "v@s")
    machine.write_block("B")
    if is_gateway_killed:
        cluster.kill("gateway-2")
    machine.process.kill()
    machine.process.wait()

    if is_gateway_killed:
        result = cluster.run_process("snapshot", "revert", "v@s", "--force")
        assert result.returncode == 1 and "volume attach" in result.stderr, result
        assert cluster.try_command("volume", "attach", "v", "gateway-1")
    assert cluster.try_command("snapshot", "revert", "v@s", "--force")
    assert read_first_character(cluster, "v") == "A"


def test_control_running_owner_survives_a_revert_while_its_gateway_is_down(cluster):
    cluster.run_command("volume", "create", "v", "--size", "1M")
    machine = cluster.start_vm("v", "gateway-2")
    machine.write_block("A")
    cluster.run_command("snapshot", "create", "v@s")
    machine.write_block("B")
    cluster.kill("gateway-2")

    assert not cluster.try_command("snapshot", "revert", "v@s", "--force")
    cluster.start("gateway-2")
    assert (machine.read_character(), machine.try_write("C")) == ("B", True), machine.output
