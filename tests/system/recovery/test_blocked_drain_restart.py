"""A restart of a draining server must not leave volumes with two copies.

The other servers have no space for the last replicas of the draining server. After its restart
those replicas must rejoin, although they are leaving.
"""
import os

import pytest

from harness import BLOCK_SIZE, make_block, require_condition, wait_until

VOLUME_COUNT = 15
CHUNK_BLOCK_COUNT = 256
CHUNK_COUNT = 4
SERVER = "storage-1"


@pytest.mark.parametrize("is_drained", [pytest.param(False, id="control"), True])
def test_replicas_rejoin_after_restart(start_cluster, is_drained):
    cluster = start_cluster(server_count=4)
    cluster.run_command("volume", "create", "disk", "--size", "4M", "--count", VOLUME_COUNT)
    clients = [cluster.connect_client(f"disk{index}") for index in range(VOLUME_COUNT)]
    for client in clients:
        for index in range(CHUNK_COUNT):
            client.write_data(os.urandom(CHUNK_BLOCK_COUNT * BLOCK_SIZE), index * CHUNK_BLOCK_COUNT)
    if is_drained:
        cluster.run_command("server", "drain", SERVER)
        require_condition(
            wait_until(lambda: cluster.run_json("status")["recovery"]["volumes_blocked_on_space"],
                       30),
            "the drain is not blocked")
    require_condition(cluster.wait_for_health(), "the volumes are unhealthy before the restart")

    cluster.stop(SERVER)
    for client in clients:
        client.write_data(make_block("b"), 0)
    cluster.start(SERVER)

    assert cluster.wait_for_health(), cluster.run_process("status").stdout
