"""A server whose copy has kept failing joins a chain as its last resort, while its fault lasts."""
import os

import pytest

from harness import BLOCK_SIZE, require_condition, wait_until
from packet_filter import add_filter_rules, list_hosts

MIB = 1 << 20


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="the faulty server joins the chain again in only some runs")
def test_write_completes_when_a_healthy_member_returns(start_cluster):
    cluster = start_cluster(4, settings=["recovery.server_bandwidth=2M"])
    cluster.run_command("volume", "create", "v", "--size", "64M")
    client = cluster.connect_client("v")
    client.write_blocks("a", 0, 1)
    _, healthy_server, faulty_server = chain = cluster.get_chain("v")
    spare_servers = set(cluster.get_node_ids("storage")) - set(chain)
    cluster.kill(faulty_server)
    for index in range(48):
        client.write_data(os.urandom(MIB), index * MIB // BLOCK_SIZE)
    cluster.start(faulty_server)

    def wait_for_membership(is_member, timeout):
        return wait_until(lambda: (faulty_server in cluster.get_chain("v")) == is_member, timeout)

    require_condition(wait_for_membership(True, 120), f"{faulty_server} has not rejoined")
    add_filter_rules(f"ip daddr {list_hosts(cluster, faulty_server)[0]} meta length > 20000 drop")
    require_condition(wait_for_membership(False, 120), f"{faulty_server} has not left")
    cluster.kill(*spare_servers, healthy_server)
    cookie = client.start_write(os.urandom(MIB), 0)
    wait_for_membership(True, 3)
    cluster.start(healthy_server)
    assert client.wait_for_reply(cookie, 2)
