"""A volume with one copy must go before a drain of volumes that have three.

The drain copies 28 MiB at 256 KiB/s, which takes two minutes. The endangered volume needs 1 MiB at
most, and must have its second copy long before the drain ends.
"""
import os
import time

import pytest

from harness import BLOCK_SIZE, HEAL_TIMEOUT, require_condition, wait_until

CHUNK_BLOCK_COUNT = 256
SECOND_COPY_TIMEOUT = 45


def start_zone(cluster, budget):
    cluster.exit_stack.callback(
        cluster.run_process, "dev", "stop", "--force", "--dir", cluster.directory)
    cluster.run_command("dev", "up", "--dir", cluster.directory, "--servers", 9, "--racks", 3,
                        "--capacity", "64M", f"--set=recovery.{budget}=256K")
    cluster.run_command("volume", "create", "disk", "--size", "28M", "--count", 3)
    require_condition(
        len({server for index in range(3) for server in cluster.get_chain(f"disk{index}")}) == 9,
        "the volumes share a server")
    clients = [cluster.connect_client(f"disk{index}") for index in range(2)]
    for client, chunk_count in zip(clients, (28, 1)):
        for index in range(chunk_count):
            client.write_data(os.urandom(CHUNK_BLOCK_COUNT * BLOCK_SIZE), index * CHUNK_BLOCK_COUNT)
    require_condition(wait_until(
        lambda: [volume["used_bytes"] >> 20 for volume in cluster.run_json("volume", "list")]
        == [28, 1, 0], HEAL_TIMEOUT), "the servers have not reported the sizes")
    return clients[1]


def list_members_in_first_racks(cluster, volume):
    return [member["server"] for member in cluster.run_json("volume", "show", volume)["chain"]
            if member["rack"] != "rack-3"]


def start_drain(cluster):
    for server in list_members_in_first_racks(cluster, "disk0"):
        cluster.run_command("server", "drain", server)
    time.sleep(4)


def check_second_copy(cluster):
    assert wait_until(lambda: cluster.run_json("volume", "show", "disk1")["copy_count"] >= 2,
                      SECOND_COPY_TIMEOUT), cluster.explain_volume("disk1")


@pytest.mark.parametrize("has_drain", [pytest.param(False, id="control"), True])
def test_new_copy_starts_on_a_busy_destination(empty_cluster, has_drain):
    """Less urgent copies do not make a destination busy."""
    cluster = empty_cluster
    start_zone(cluster, "server_bandwidth")
    lost_servers = list_members_in_first_racks(cluster, "disk1")
    if has_drain:
        start_drain(cluster)
    cluster.kill(*lost_servers)
    for server in lost_servers:
        cluster.run_command("server", "remove", server)
    check_second_copy(cluster)


@pytest.mark.parametrize("budget", [pytest.param("zone_bandwidth", id="control"), "rack_bandwidth"])
def test_catch_up_preempts_a_drain(empty_cluster, budget):
    """A copy is suspended for a more urgent one, whichever budget they share."""
    cluster = empty_cluster
    client = start_zone(cluster, budget)
    restarted_servers = list_members_in_first_racks(cluster, "disk1")
    # Otherwise the drain may copy to these servers, whose own budgets do cause a preemption.
    for server in restarted_servers:
        cluster.run_command("server", "maintenance", server, "on")
    start_drain(cluster)
    cluster.kill(*restarted_servers)
    client.write_data(os.urandom(64 * BLOCK_SIZE), 0)
    cluster.start(*restarted_servers)
    check_second_copy(cluster)
