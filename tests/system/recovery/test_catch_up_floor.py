"""A returning replica must catch up on a server that keeps the 5% reserve.

Every server has 7% free. A replica that has missed more than half of its volume's blocks is still
no new copy, which would need 8%.
"""
import os
import subprocess
import time

import pytest

from harness import BLOCK_SIZE, require_condition

CHUNK_BLOCK_COUNT = 128
FILLER_CHUNK_COUNT = 119  # 59.5 MiB of 64 MiB.
MISSED_BLOCK_COUNT = 4


@pytest.mark.parametrize("initial_block_count", [pytest.param(8, id="control"), 1])
def test_replica_catches_up_above_the_reserve(cluster, initial_block_count):
    cluster.run_command("volume", "create", "filler", "--size", "64M")
    cluster.run_command("volume", "create", "disk", "--size", "4M")
    filler = cluster.connect_client("filler")
    for index in range(FILLER_CHUNK_COUNT):
        filler.write_data(os.urandom(CHUNK_BLOCK_COUNT * BLOCK_SIZE), index * CHUNK_BLOCK_COUNT)
    client = cluster.connect_client("disk")
    client.write_blocks("a", 0, initial_block_count)
    time.sleep(3)  # Until the servers have reported their space.
    free_fraction = cluster.run_json("status")["space"]["lowest_free_fraction"]
    require_condition(0.06 < free_fraction < 0.08, f"free_fraction={free_fraction}")

    cluster.kill("storage-3")
    client.write_blocks("b", initial_block_count, MISSED_BLOCK_COUNT)
    cluster.start("storage-3")

    assert cluster.wait_for_health(), cluster.explain_volume("disk")


def fill_chunks(client, first_chunk, end_chunk):
    for index in range(first_chunk, end_chunk):
        client.write_data(os.urandom(CHUNK_BLOCK_COUNT * BLOCK_SIZE), index * CHUNK_BLOCK_COUNT)


def test_replica_catches_up_in_the_space_of_a_deleted_volume(cluster):
    for name in ("large", "small"):
        cluster.run_command("volume", "create", name, "--size", "64M")
    client = cluster.connect_client("large")
    fill_chunks(client, 0, FILLER_CHUNK_COUNT - 4)
    fill_chunks(cluster.connect_client("small"), 0, 4)
    cluster.stop("storage-3")
    cluster.run_command("volume", "delete", "small", "--force")
    fill_chunks(client, FILLER_CHUNK_COUNT - 4, FILLER_CHUNK_COUNT)
    time.sleep(6)  # Until the servers have reported their space.
    cluster.start("storage-3")

    assert cluster.wait_for_health(), cluster.explain_volume("large")


def test_overwrites_catch_up_under_load_inside_the_reserve(cluster):
    cluster.run_command("volume", "create", "disk", "--size", "64M")
    client = cluster.connect_client("disk")
    fill_chunks(client, 0, 124)
    socket_path = cluster.get_node("gateway-1")["nbd_socket"]
    load = subprocess.Popen(["fio", "--name=load", "--ioengine=nbd", "--thread", "--rw=randwrite",
                             f"--uri=nbd+unix:///disk?socket={socket_path}", "--size=62M",
                             "--iodepth=16", "--rate_iops=3000", "--time_based", "--runtime=200"])
    cluster.exit_stack.callback(load.kill)
    time.sleep(3)
    cluster.kill("storage-3")
    time.sleep(6)
    cluster.start("storage-3")

    assert cluster.wait_for_health(), cluster.explain_volume("disk")
    assert load.poll() is None


@pytest.mark.open_bug
def test_volume_heals_in_a_zone_that_is_inside_the_reserve(cluster):
    cluster.run_command("volume", "create", "disk", "--size", "64M")
    client = cluster.connect_client("disk")
    for index in range(124):
        client.write_data(os.urandom(CHUNK_BLOCK_COUNT * BLOCK_SIZE), index * CHUNK_BLOCK_COUNT)
    cluster.kill("storage-3")
    client.write_blocks("b", 124 * CHUNK_BLOCK_COUNT, MISSED_BLOCK_COUNT)
    cluster.start("storage-3")

    assert cluster.wait_for_health(35)
