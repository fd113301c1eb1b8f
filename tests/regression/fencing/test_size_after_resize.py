"""A connection that starts after `volume resize` gets the new size."""
import pytest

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
