"""A deleted parent is kept for a clone that a forced rebuild has missed, also by a new leader.

The clone's servers return, and fail again before the second rebuild.
"""
import time

import pytest

from clone_support import PARENT_BLOCK, create_parent, create_separate_clone, read_first_block
from harness import IO_TIMEOUT, require_condition
from metadata_support import (force_rebuild, rebuild_metadata_store, replace_metadata_store,
                              require_server_count, require_status, wait_for_stamps)

SERVER_COUNT = 6
CLEANUP_SECONDS = 3
DELETIONS = {"volume": ["volume", "delete", "parent"],
             "snapshot": ["snapshot", "delete", "parent@base"]}


@pytest.mark.parametrize("deletion, has_election", [("volume", True), ("snapshot", True),
                                                    ("volume", False)],
                         ids=["hidden_volume", "hidden_snapshot", "control"])
def test_missed_clone_keeps_its_parent(start_cluster, deletion, has_election):
    cluster = start_cluster(SERVER_COUNT)
    create_parent(cluster)
    create_separate_clone(cluster)
    clone_servers = cluster.get_chain("clone")
    cluster.run_command(*DELETIONS[deletion])
    wait_for_stamps(cluster)

    cluster.kill(*clone_servers)
    replace_metadata_store(cluster, is_restored=False)
    force_rebuild(cluster)
    cluster.start(*clone_servers)
    require_server_count(cluster, SERVER_COUNT)
    require_condition("the last rebuild missed" in cluster.run_command("status"),
                      "status does not ask for a second rebuild")
    wait_for_stamps(cluster)

    leader = cluster.get_status()["config"]["leader"]
    cluster.kill(*clone_servers)
    if has_election:
        cluster.kill(leader)
        require_status(cluster, lambda status: status["config"]["leader"] != leader, "an election")
    time.sleep(CLEANUP_SECONDS)
    cluster.start()
    require_server_count(cluster, SERVER_COUNT)
    rebuild_metadata_store(cluster)
    require_condition(cluster.wait_for_health(), "not healthy after the second rebuild")

    assert read_first_block(cluster.connect_client("clone"), IO_TIMEOUT) == PARENT_BLOCK
