"""Flattening must not use the 5% reserve, or the space that guests need.

Promises: flattening waits while a server of the clone has under 8% free, background copying
never pushes free space below the 5% reserve.

Only the config leader checks the free space, in `Flattener::send_step`, from the last heartbeat and
without counting the steps since then. The servers take a fill for a guest's write
(`Sequencer::try_append_fill`), which may use the whole capacity. Flattening therefore overshoots by
what it copies between two heartbeats, 10 to 40 MiB at the default bandwidth.
"""
import os
import time

import pytest

from harness import BLOCK_SIZE, require_condition, wait_until
from limit_support import restrict_placement

SERVERS = [f"storage-{index}" for index in range(1, 7)]
CLONE_COUNT = 4
CHUNK_BLOCK_COUNT = 256
IMAGE_CHUNK_COUNT = 28  # Of 1 MiB, on servers of 64 MiB.


@pytest.mark.open_bug("200M")
@pytest.mark.parametrize("bandwidth", [pytest.param("4M", id="control"), "200M"])
def test_flattening_leaves_the_reserve(start_cluster, bandwidth):
    cluster = start_cluster(6, settings=[f"recovery.server_bandwidth={bandwidth}"])
    with restrict_placement(cluster, SERVERS[:3]):
        cluster.run_command("volume", "create", "image", "--size", "1G")
    client = cluster.connect_client("image")
    for index in range(IMAGE_CHUNK_COUNT):
        client.write_data(os.urandom(CHUNK_BLOCK_COUNT * BLOCK_SIZE), index * CHUNK_BLOCK_COUNT)
    cluster.run_command("snapshot", "create", "image@base")
    for server in SERVERS[:3]:  # No replica can move there.
        cluster.run_command("server", "maintenance", server, "on")
    cluster.run_command("volume", "clone", "image@base", "clone", "--count", CLONE_COUNT)
    time.sleep(3)  # Until the leader may grant bandwidth.

    cluster.run_command("recovery", "pause")
    for index in range(CLONE_COUNT):
        cluster.run_command("volume", "flatten", f"clone{index}")
    cluster.run_command("recovery", "resume")

    def get_free_fraction():
        return cluster.get_status()["space"]["lowest_free_fraction"]

    require_condition(wait_until(lambda: get_free_fraction() < 0.08, 60), "flattening is too slow")
    time.sleep(3)
    assert get_free_fraction() >= 0.05, cluster.run_command("status")
