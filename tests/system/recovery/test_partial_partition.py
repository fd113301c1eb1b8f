"""Recovery while some storage servers cannot reach others, but the config service reaches all."""
import time

import pytest

from harness import require_condition, wait_until
from packet_filter import end_partition, list_hosts, start_partition


def cut_links(cluster, first_servers, second_servers):
    start_partition(list_hosts(cluster, *first_servers), list_hosts(cluster, *second_servers))


def list_servers(cluster):
    return cluster.run_json("server", "list")


@pytest.mark.parametrize("is_cut", [pytest.param(False, id="control"), True])
def test_drain_of_a_cut_server_penalizes_no_healthy_server(start_cluster, is_cut):
    """A joining server that cannot reach the faulty head is not the one to blame."""
    cluster = start_cluster(server_count=8)
    cluster.run_command("volume", "create", "disk", "--size", "1M", "--count", 60)
    for index in range(60):
        client = cluster.connect_client(f"disk{index}")
        client.write_data(b"a" * 65536, 0)
        client.close_connection()
    healthy_servers = [f"storage-{index}" for index in range(2, 9)]
    if is_cut:
        cut_links(cluster, ["storage-1"], healthy_servers)
    cluster.run_command("server", "drain", "storage-1")

    held_down_servers = set()
    end_time = time.monotonic() + 90
    while time.monotonic() < end_time:
        servers = {server["id"]: server for server in list_servers(cluster)}
        held_down_servers |= {name for name in healthy_servers if servers[name]["state"] != "up"}
        if (replica_count := servers["storage-1"]["replica_count"]) == 0:
            break
        time.sleep(0.5)
    assert replica_count == 0 and not held_down_servers, (
        f"replica_count={replica_count} held_down_servers={sorted(held_down_servers)}\n"
        + cluster.run_process("status").stdout)


@pytest.mark.parametrize("cut_duration", [pytest.param(5, id="control"), 130])
def test_copy_starts_when_the_links_heal(start_cluster, cut_duration):
    """The delay between failed new copies does not grow with the duration of the fault."""
    cluster = start_cluster(server_count=8)
    cluster.run_command("volume", "create", "disk", "--size", "8M")
    client = cluster.connect_client("disk")
    client.write_blocks("a", 0, 16)
    client.close_connection()
    *survivors, lost_server = chain = cluster.get_chain("disk")
    cut_links(cluster, survivors,
              [server["id"] for server in list_servers(cluster) if server["id"] not in chain])
    cluster.kill(lost_server)
    cluster.run_command("server", "remove", lost_server)
    time.sleep(cut_duration)
    require_condition(cluster.run_json("volume", "show", "disk")["copy_count"] == 2, "not degraded")
    end_partition()

    assert wait_until(lambda: cluster.run_json("volume", "show", "disk")["copy_count"] == 3, 60), (
        cluster.explain_volume("disk") + cluster.run_process("status").stdout)
