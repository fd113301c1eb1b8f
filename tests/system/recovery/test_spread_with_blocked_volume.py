"""Copies that share a rack must move apart, also while an unrelated volume is blocked on space."""
import os
import shutil

import pytest

from harness import BLOCK_SIZE, require_condition, wait_until

CHUNK_BLOCK_COUNT = 256


@pytest.mark.parametrize("large_volume_mib", [pytest.param(40, id="control"), 60])
def test_copies_move_to_different_racks(empty_cluster, large_volume_mib):
    cluster = empty_cluster
    cluster.exit_stack.callback(
        cluster.run_process, "dev", "stop", "--force", "--dir", cluster.directory)
    cluster.run_command("dev", "up", "--dir", cluster.directory, "--servers", 6, "--racks", 3,
                        "--capacity", "64M")
    cluster.run_command("volume", "create", "large", "--size", "64M")
    client = cluster.connect_client("large")
    for index in range(large_volume_mib):
        client.write_data(os.urandom(CHUNK_BLOCK_COUNT * BLOCK_SIZE), index * CHUNK_BLOCK_COUNT)
    require_condition(cluster.wait_for_health(), "the large volume is unhealthy")
    # A new copy of 60 MiB would leave under 8% of any server free.
    replaced_server = cluster.get_chain("large")[-1]
    cluster.kill(replaced_server)
    shutil.rmtree(cluster.directory / "data" / replaced_server)
    cluster.start(replaced_server)

    rack_servers = [server["id"] for server in cluster.run_json("server", "list")
                    if server["rack"] == "rack-1"]
    cluster.stop(*rack_servers)
    cluster.run_command("volume", "create", "disk", "--size", "1M", "--count", 6)
    require_condition(cluster.run_json("status")["volumes"]["underspread"] >= 6, "no shared rack")
    cluster.start(*rack_servers)

    assert wait_until(lambda: cluster.run_json("status")["volumes"]["underspread"] == 0, 60), (
        cluster.run_process("status").stdout)
