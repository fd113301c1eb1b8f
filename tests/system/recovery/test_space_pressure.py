"""A thin volume fills its servers in a zone that is half empty."""

import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from cluster import KIB, MIB, wait_until

pytestmark = pytest.mark.host_environment

CAPACITY = 48 * MIB
SERVER_BUDGET = 4 * MIB
CHUNK_SIZE = 256 * KIB
NEIGHBOR_COUNT = 48
NEIGHBOR_SIZE = 1280 * KIB


@pytest.fixture
def zone(make_cluster):
    """Nine servers that are 42% full, and an empty volume that may fill at half of the budget."""
    cluster = make_cluster(servers=9, capacity="48M",
                           settings={"recovery.server_bandwidth": SERVER_BUDGET})
    cluster.run("volume", "create", "neighbor", "--size", "2M", "--count", NEIGHBOR_COUNT)
    cluster.create_volume("thin", "1G", "--bandwidth-limit", SERVER_BUDGET // 2,
                          "--burst-seconds", 1)
    for index in range(NEIGHBOR_COUNT):
        with cluster.connect(f"neighbor{index}") as handle:
            handle.pwrite(make_neighbor_data(index), 0)
    return cluster


def make_neighbor_data(index):
    return bytes([index + 1]) * NEIGHBOR_SIZE


def fill_range(handle, begin, end):
    for offset in range(begin, end, CHUNK_SIZE):
        handle.pwrite(os.urandom(CHUNK_SIZE), offset)


def check_neighbors(cluster):
    """Reads the data of each neighbor, and allocates a new block."""
    for index in range(NEIGHBOR_COUNT):
        with cluster.connect(f"neighbor{index}") as handle:
            assert handle.pread(NEIGHBOR_SIZE, 0) == make_neighbor_data(index)
            handle.pwrite(os.urandom(4 * KIB), NEIGHBOR_SIZE)


def test_only_a_volume_that_outgrows_every_server_gets_enospc(zone):
    with zone.connect("thin") as handle:
        fill_range(handle, 0, CAPACITY - 2 * MIB)
        with pytest.raises(nbd.Error) as error:
            fill_range(handle, CAPACITY - 2 * MIB, 2 * CAPACITY)
        assert error.value.errnum == errno.ENOSPC
    zone.wait_until_healthy()
    check_neighbors(zone)

    chain = zone.get_chain("thin")
    wait_until(lambda: set(zone.get_status()["space"]["full_servers"]) == set(chain),
               "status names the full servers")
    for command in (["status"], ["volume", "explain", "thin"]):
        output = zone.run(*command).stdout
        assert "no server can hold the volume" in output
        assert "catena server add" in output
        assert all(server in output for server in chain), output
    wait_until(lambda: zone.get_status()["survives"]["racks"] == 2, "the copies are spread")


def test_replicas_move_off_filling_servers_during_a_correlated_fault(zone):
    chain = zone.get_chain("thin")
    victims_by_rack = {node["rack"]: node["id"] for node in zone.ps("storage")
                       if node["id"] not in chain}
    victims = list(victims_by_rack.values())[:2]
    zone.kill(*victims)
    wait_until(lambda: zone.get_status()["recovery"]["correlated_fault"], "the fault is correlated")
    with zone.connect("thin") as handle:
        fill_range(handle, 0, CAPACITY * 3 // 4)
    check_neighbors(zone)
    assert zone.get_status()["recovery"]["correlated_fault"]
    zone.start(*victims)
    zone.wait_until_healthy()
    zone.check_stores()


def test_brief_fault_on_full_stores_leaves_two_copies(make_cluster):
    cluster = make_cluster(servers=3, capacity="32M")
    cluster.run("volume", "create", "v", "--size", "16M", "--count", 4)
    data = os.urandom(31 * MIB // 4)
    for index in range(4):
        with cluster.connect(f"v{index}") as handle:
            handle.pwrite(data, 0)
    # It has space for a temporary member, but for no copy.
    cluster.run("server", "add", "--capacity", "8M")
    victims = cluster.get_chain("v0")[1:]
    cluster.kill(*victims)
    with cluster.connect("v0") as handle:
        handle.pwrite(data[:64 * KIB], len(data))
    cluster.start(*victims)
    wait_until(lambda: cluster.get_status()["volumes"]["by_copy_count"] == [0, 0, 2, 2],
               "one volume has given up a copy for the second copy of v0")
    with cluster.connect("v0") as handle:
        assert handle.pread(len(data) + 64 * KIB, 0) == data + data[:64 * KIB]


@pytest.mark.parametrize("volume_bandwidth", ["0", "32K"])
def test_zone_that_fills_evenly_has_no_write_error(make_cluster, volume_bandwidth):
    """Every server's forecast passes its capacity, and a move would only unbalance the zone."""
    cluster = make_cluster(servers=20, racks=10, capacity="16M")
    cluster.run("volume", "create", "v", "--size", "1G", "--count", 400,
                "--bandwidth-limit", volume_bandwidth, "--burst-seconds", 1)
    report = cluster.run_json("bench", "v", "--count", 400, "--working-set", "232K", "--prefill",
                              "--uri", cluster.get_node("gateway-1")["nbd_uri"],
                              "--duration", "10ms", "--rate", 10)
    assert report["no_space_errors"] == 0


def test_zone_that_fills_during_a_pause_has_no_write_error(make_cluster):
    cluster = make_cluster(servers=20, racks=10, capacity="16M")
    cluster.run("volume", "create", "v", "--size", "1G", "--count", 400)
    servers = [node["id"] for node in cluster.ps("storage")][:10]
    with ThreadPoolExecutor() as executor:
        report = executor.submit(
            cluster.run_json, "bench", "v", "--count", 400, "--working-set", "232K", "--prefill",
            "--uri", cluster.get_node("gateway-1")["nbd_uri"], "--duration", "10ms", "--rate", 10)
        cluster.pause(*servers)
        time.sleep(2.5)
        cluster.resume(*servers)
    assert report.result()["no_space_errors"] == 0


def test_batches_of_new_volumes_spread_while_earlier_ones_grow(make_cluster):
    cluster = make_cluster(servers=12, racks=4, capacity="8M",
                           settings={"recovery.rebalance": "false"})
    for prefix in "abc":
        cluster.run("volume", "create", prefix, "--size", "1G", "--count", 33)
        cluster.run("bench", prefix, "--count", 33, "--working-set", "196K", "--prefill",
                    "--uri", cluster.get_node("gateway-1")["nbd_uri"],
                    "--duration", "10ms", "--rate", 10)
    assert cluster.get_status()["space"]["lowest_free_fraction"] > 0.1
