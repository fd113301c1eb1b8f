"""A connection that starts after `volume resize` gets the new size."""
import pytest

from harness import require_condition
from ownership_support import HOLD_TIMEOUT, create_volume, get_arguments
from packet_filter import list_hosts, start_partition


@pytest.mark.parametrize("is_pinned", [True, False], ids=["pinned", "plain"])
def test_gateway_without_config_leader_asks_chain(cluster, is_pinned):
    cluster.run_command("volume", "create", "v", "--size", "1M")
    cluster.connect_client("v").close_connection()
    start_partition(list_hosts(cluster, "gateway-1"), list_hosts(cluster, "config"))
    cluster.run_command("volume", "resize", "v", "--size", "2M")
    handle = (cluster.connect_client("v").handle if is_pinned
              else cluster.exit_stack.enter_context(cluster.connect("v")))
    assert handle.get_size() == 2 << 20


@pytest.mark.parametrize("listener", ["unix", "remote_tls"])
def test_isolated_gateway_gives_no_new_client_the_old_size(cluster, listener):
    create_volume(cluster)
    arguments = get_arguments(cluster, listener)
    cluster.start_qemu(arguments).write_block("A")
    start_partition(list_hosts(cluster, "gateway-1"), list_hosts(cluster, "config", "storage"))
    cluster.run_command("volume", "resize", "v", "--size", "32M")
    machine = cluster.start_qemu(arguments, timeout=HOLD_TIMEOUT)
    if machine.is_open:
        machine.send_command("length")
        require_condition(machine.wait_for_prompt(30), machine.output)
        assert "32 MiB" in machine.output
    else:
        assert "is unavailable" in machine.output


@pytest.mark.parametrize("case", ["exit_status", "failed_resize"])
def test_chain_that_missed_a_resize(start_cluster, case):
    cluster = start_cluster(server_count=6)
    cluster.run_command("volume", "create", "v", "--size", "1M")
    cluster.connect_client("v").close_connection()
    start_partition(list_hosts(cluster, "gateway-1", *cluster.get_chain("v")),
                    list_hosts(cluster, "config"))
    is_resized = cluster.try_command("volume", "resize", "v", "--size", "2M")
    if case == "exit_status":
        assert not is_resized
    else:
        sizes = [cluster.connect_client("v", gateway).handle.get_size()
                 for gateway in ("gateway-2", "gateway-1")]
        assert sizes[0] <= sizes[1]
