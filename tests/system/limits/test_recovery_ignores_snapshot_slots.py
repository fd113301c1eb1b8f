"""New copies, temporary members and returning replicas find the slots for their snapshots."""
import time

import pytest

from harness import BLOCK_SIZE, make_block, require_condition, wait_until
from limit_support import create_snapshots, delete_snapshots, restrict_placement, try_write

SNAPSHOT_COUNTS = [pytest.param(64, id="control"), 128]
DEADLINE_MARGIN = 10


def list_names(prefix, count):
    return [f"{prefix}{index}" for index in range(count)]


def create_volume_pair(cluster, prefix, first_server, block_count):
    """Creates two volumes on three consecutive servers, and returns their clients."""
    servers = [f"storage-{first_server + index}" for index in range(3)]
    with restrict_placement(cluster, servers):
        cluster.run_command("volume", "create", prefix, "--size", "32M", "--count", 2)
    clients = [cluster.connect_client(name) for name in list_names(prefix, 2)]
    for client in clients:
        client.write_data(bytes([1]) * block_count * BLOCK_SIZE, 0)
    return clients


def assert_healed_by_deadline(cluster):
    def is_healed():
        volumes = cluster.get_status()["volumes"]
        return volumes["healthy"] == volumes["total"]

    if wait_until(is_healed, 5):
        return
    deadline = cluster.get_status()["recovery"]["heal_deadline"]
    timeout = max(deadline - time.time(), 30) + DEADLINE_MARGIN
    require_condition(timeout < 90, f"heal_deadline={deadline}")
    assert wait_until(is_healed, timeout, interval=1), cluster.run_command("status")


@pytest.mark.parametrize("snapshot_count", SNAPSHOT_COUNTS)
def test_new_copy_goes_to_a_server_with_enough_slots(start_cluster, snapshot_count):
    cluster = start_cluster(server_count=9)
    create_volume_pair(cluster, "a", 1, 1)
    create_volume_pair(cluster, "b", 4, 1)
    create_volume_pair(cluster, "c", 7, 5120)  # These servers keep 37% free, and 509 of 512 slots.
    create_snapshots(cluster, ["a0", "a1", "b0", "b1"], list_names("s", snapshot_count))
    time.sleep(3)  # Until the servers have reported their space.

    cluster.kill("storage-1")
    cluster.run_command("server", "remove", "storage-1")

    assert_healed_by_deadline(cluster)


@pytest.mark.parametrize("snapshot_count", SNAPSHOT_COUNTS)
def test_volume_with_one_copy_gets_a_temporary_member(start_cluster, snapshot_count):
    cluster = start_cluster(server_count=6)
    client = create_volume_pair(cluster, "a", 1, 1)[0]
    create_volume_pair(cluster, "b", 4, 1)
    create_snapshots(cluster, ["a0", "a1", "b0", "b1"], list_names("s", snapshot_count))

    cluster.kill("storage-1", "storage-2")

    assert try_write(client, make_block("x"), 0, 30), cluster.explain_volume("a0")


@pytest.mark.parametrize("volume_count", [pytest.param(25, id="control"), 49])
def test_server_catches_up_after_a_rotation_of_snapshots(cluster, volume_count):
    volumes = list_names("v", volume_count)
    cluster.run_command("volume", "create", "v", "--size", "8M", "--count", volume_count)
    clients = [cluster.connect_client(volume) for volume in volumes]

    def write_and_create_snapshots(prefix):
        for block, name in enumerate(list_names(prefix, 9)):
            for client in clients:
                client.write_data(make_block(prefix[0]), block)
            create_snapshots(cluster, volumes, [name])

    write_and_create_snapshots("old")
    cluster.stop("storage-3")
    delete_snapshots(cluster, volumes, list_names("old", 9))
    write_and_create_snapshots("new")

    cluster.start("storage-3")

    assert_healed_by_deadline(cluster)
