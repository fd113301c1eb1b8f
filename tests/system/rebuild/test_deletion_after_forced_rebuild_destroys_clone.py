"""A parent whose servers a forced rebuild has missed is only hidden when it is deleted.

No reachable member can report its snapshots, and the missed servers hold a clone.
"""
import pytest

from harness import require_condition, wait_until
from metadata_support import (BLOCK_COUNT, fill_volume, force_rebuild, has_problem, read_characters,
                              rebuild_metadata_store, replace_metadata_store, require_server_count,
                              require_status, save_metadata_store)

SERVERS = ["storage-1", "storage-2", "storage-3"]


@pytest.mark.parametrize("deletes_again", [True, False], ids=["deleted_again", "control"])
def test_clone_on_missed_servers_keeps_its_inherited_blocks(start_cluster, deletes_again):
    cluster = start_cluster(len(SERVERS), settings=["recovery.rebalance=false"])
    cluster.run_command("volume", "create", "image", "--size", "1M")
    fill_volume(cluster, "image", "A")
    cluster.run_command("snapshot", "create", "image@base")
    save_metadata_store(cluster)
    cluster.run_command("volume", "clone", "image@base", "clone")
    cluster.run_command("volume", "delete", "image", "--force")
    cluster.run_command("server", "add")
    require_server_count(cluster, len(SERVERS) + 1)

    cluster.kill(*SERVERS)
    replace_metadata_store(cluster, is_restored=True)
    force_rebuild(cluster)
    require_condition(wait_until(
        lambda: cluster.run_json("volume", "show", "image")["health"] == "unavailable", 30),
        "the leader has not given up on the servers of image")
    if deletes_again:
        cluster.try_command("volume", "delete", "image", "--force")  # A refusal is correct too.
    cluster.start(*SERVERS)
    require_server_count(cluster, len(SERVERS) + 1)
    require_status(cluster, lambda status: has_problem(status, "config_rolled_back"),
                   "status asks for a second rebuild")
    rebuild_metadata_store(cluster)
    require_condition(cluster.wait_for_health(), "not healthy after the second rebuild")

    assert read_characters(cluster, "clone") == "A" * BLOCK_COUNT
