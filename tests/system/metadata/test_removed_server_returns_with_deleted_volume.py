"""A removed server gets no delete order, and may report to a rebuild at any later time."""
from harness import require_condition
from metadata_support import (fill_volume, list_volume_names, rebuild_metadata_store,
                              replace_metadata_store, require_server_count, require_status,
                              wait_for_stamps)


def test_volume_stays_deleted_after_many_other_deletions(start_cluster):
    cluster = start_cluster(server_count=4)
    cluster.run_command("volume", "create", "v", "--size", "4M")
    fill_volume(cluster, "v", "A")
    removed_server = cluster.get_chain("v")[0]
    cluster.kill(removed_server)
    require_server_count(cluster, 3)
    cluster.run_command("server", "remove", removed_server)
    require_condition(cluster.wait_for_health(), "the volume got no third copy")
    cluster.run_command("volume", "delete", "v", "--force")
    cluster.run_command("volume", "create", "other", "--size", "1M", "--count", 300)
    cluster.run_command("volume", "delete", "other", "--count", 300)
    require_status(cluster, lambda status: status["volumes"]["pending_deletions"] == 0,
                   "pending_deletions == 0")
    cluster.run_command("volume", "create", "kept", "--size", "1M")
    wait_for_stamps(cluster)
    wait_for_stamps(cluster)  # The leader announces deletions at intervals.

    replace_metadata_store(cluster, is_restored=False)
    cluster.start(removed_server)
    require_server_count(cluster, 4)
    rebuild_metadata_store(cluster)

    assert list_volume_names(cluster) == ["kept"]
