"""A volume must return to three copies in a zone that is 69% full.

The two servers that could take its copy are 88% full, and one of its members is nearly empty. Their
replicas are as large as the blocked volume, and smaller in the control.
"""
import os
import time

import pytest

from harness import BLOCK_SIZE

CHUNK_BLOCK_COUNT = 256
FILLER_MIB = 56


def create_volumes(cluster, name, size_mib, count, excluded_servers):
    """Creates full volumes on the three servers that are not in `excluded_servers`."""
    for server in excluded_servers:
        cluster.run_command("server", "maintenance", server, "on")
    cluster.run_command("volume", "create", name, "--size", f"{size_mib}M", "--count", count)
    for server in excluded_servers:
        cluster.run_command("server", "maintenance", server, "off")
    for volume_index in range(count):
        client = cluster.connect_client(f"{name}{volume_index}")
        for index in range(size_mib):
            client.write_data(os.urandom(CHUNK_BLOCK_COUNT * BLOCK_SIZE), index * CHUNK_BLOCK_COUNT)


@pytest.mark.parametrize("filler_size_mib", [pytest.param(2, id="control"), 4])
def test_replicas_move_to_make_room(start_cluster, filler_size_mib):
    cluster = start_cluster(server_count=5)
    cluster.run_command("recovery", "pause")  # Keeps the layout until the fault.
    create_volumes(cluster, "disk", 4, 1, ["storage-4", "storage-5"])
    create_volumes(cluster, "filler", filler_size_mib, FILLER_MIB // filler_size_mib,
                   ["storage-1", "storage-2"])
    time.sleep(15)  # Until the growth forecast has decayed.
    cluster.kill("storage-1")
    cluster.run_command("server", "remove", "storage-1")
    time.sleep(1)
    cluster.run_command("recovery", "resume")

    assert cluster.wait_for_health(), (
        cluster.run_process("status").stdout + cluster.run_process("server", "list").stdout)
