"""A replica of a deleted volume is deleted, also if the volume is older than the last rebuild."""
import pytest

from harness import require_condition
from metadata_support import (fill_volume, rebuild_metadata_store, replace_metadata_store,
                              require_server_count, require_status, wait_for_status)


@pytest.mark.parametrize("is_rebuilt", [True, False], ids=["after_rebuild", "control"])
def test_readmitted_server_deletes_replica_of_deleted_volume(start_cluster, is_rebuilt):
    """The replica must not leak, and `status` must not ask for another rebuild."""
    cluster = start_cluster(server_count=4)
    cluster.run_command("volume", "create", "v", "--size", "4M")
    fill_volume(cluster, "v", "A")
    if is_rebuilt:
        replace_metadata_store(cluster, is_restored=False)
        rebuild_metadata_store(cluster)
    require_condition(cluster.wait_for_health(), "the cluster is not healthy")

    server = cluster.get_chain("v")[0]
    cluster.kill(server)
    cluster.run_command("server", "remove", server)
    cluster.run_command("volume", "delete", "v")
    require_status(cluster, lambda status: status["volumes"]["pending_deletions"] == 0,
                   "pending_deletions == 0")
    cluster.start(server)
    cluster.run_command("server", "add", server)
    require_server_count(cluster, 4)

    is_released = wait_for_status(cluster, lambda status: status["space"]["used_bytes"] == 0
                                  and not status["problems"], 25)
    assert is_released, cluster.run_command("status") + cluster.run_command("server", "list")
