"""A clone does not have the health of a volume from which it inherits no block."""
import pytest

from clone_support import PARENT_BLOCK, create_parent, create_separate_clone, read_first_block
from harness import (CATENA_0_3_0_BINARY, CATENA_BINARY, HEAL_TIMEOUT, IO_TIMEOUT,
                     require_condition, wait_until)
from metadata_support import require_status


def is_flattened(cluster, volume):
    return "flatten" not in cluster.run_command("volume", "show", volume).lower()


@pytest.mark.parametrize("binary", [CATENA_BINARY, CATENA_0_3_0_BINARY],
                         ids=["current", "upgraded"])
def test_clone_of_flattened_volume_ignores_the_former_ancestor(start_cluster, binary):
    """The flattened volume has an earlier snapshot, so its spec still names that ancestor."""
    cluster = start_cluster(server_count=6, settings=["recovery.rebalance=false"], binary=binary)
    create_parent(cluster)
    parent_servers = set(cluster.get_chain("parent"))
    create_separate_clone(cluster, clone="image")
    cluster.run_command("snapshot", "create", "image@earlier")
    cluster.run_command("volume", "flatten", "image")
    require_condition(wait_until(lambda: is_flattened(cluster, "image"), HEAL_TIMEOUT),
                      cluster.run_command("volume", "show", "image"))
    cluster.run_command("snapshot", "create", "image@flat")
    for server in parent_servers:
        cluster.run_command("server", "maintenance", server)
    cluster.run_command("volume", "clone", "image@flat", "vm")
    cluster.restart_with_binary(CATENA_BINARY)
    require_condition(cluster.wait_for_health(), "not healthy before the fault")

    cluster.kill(*parent_servers)
    require_status(cluster, lambda status: status["servers"]["unreachable"] == 3, "3 are down")
    require_condition(read_first_block(cluster.connect_client("vm"), IO_TIMEOUT) == PARENT_BLOCK,
                      "the inherited block is unreadable")
    assert wait_until(lambda: cluster.run_json("volume", "show", "vm")["health"] == "healthy",
                      IO_TIMEOUT), cluster.explain_volume("vm")
