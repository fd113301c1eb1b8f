"""The first client of a restarted gateway has a saved chain for a restart in a config outage."""
import pytest

from harness import CONFIG_NODES, require_condition
from ownership_support import create_volume, start_writer, wait_until_serving

RESUME_TIMEOUT = 40


@pytest.mark.parametrize("has_earlier_restart", [True, False], ids=["first_client", "control"])
def test_vm_continues_after_a_gateway_restart_in_a_config_outage(cluster, has_earlier_restart):
    create_volume(cluster)
    wait_until_serving(cluster)
    if has_earlier_restart:
        cluster.stop("gateway-1")
        cluster.start("gateway-1")
        wait_until_serving(cluster)
    machine = start_writer(cluster, "A")
    require_condition(machine.read_character() == "A", machine.output)

    cluster.stop(*CONFIG_NODES)
    machine.write_block("B")
    cluster.stop("gateway-1")
    cluster.start("gateway-1")

    assert machine.try_write("C", RESUME_TIMEOUT), (
        f"no reply within {RESUME_TIMEOUT} s although the chain is healthy: {machine.output!r}")
