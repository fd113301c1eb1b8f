"""A second rebuild keeps a volume that has served since the first, whatever servers remember."""
import pytest

from harness import require_condition
from metadata_support import (BLOCK_COUNT, fill_volume, force_rebuild, list_volume_names,
                              read_characters, rebuild_metadata_store, replace_metadata_store,
                              require_server_count, require_status, save_metadata_store)


@pytest.mark.parametrize("is_deleted", [True, False], ids=["deleted", "control"])
def test_second_rebuild_keeps_volume_that_has_served(start_cluster, is_deleted):
    cluster = start_cluster(4, settings=["recovery.rebalance=false"])
    cluster.run_command("volume", "create", "v", "--size", "1M")
    fill_volume(cluster, "v", "A")
    save_metadata_store(cluster)
    survivor = cluster.get_chain("v")[-1]
    missed_servers = [node for node in cluster.get_node_ids("storage") if node != survivor]
    cluster.kill(survivor)
    require_server_count(cluster, 3)
    if is_deleted:
        cluster.run_command("volume", "delete", "v", "--force")
    # The restored store lacks this volume, so its servers later ask for a second rebuild.
    cluster.run_command("volume", "create", "other", "--size", "1M")
    fill_volume(cluster, "other", "O")
    cluster.kill(*missed_servers, "gateway-1", "gateway-2")
    replace_metadata_store(cluster, is_restored=True)
    cluster.start(survivor, "gateway-1", "gateway-2")
    force_rebuild(cluster)
    cluster.run_command("server", "add")
    require_server_count(cluster, 2)
    cluster.run_command("volume", "confirm", "v", "--server", survivor, "--accept-loss")
    fill_volume(cluster, "v", "B")

    cluster.start(*missed_servers)
    require_server_count(cluster, 5)
    require_status(cluster, lambda status: "catena config rebuild" in str(status["problems"]),
                   "status asks for a second rebuild")
    require_condition(read_characters(cluster, "v") == "B" * BLOCK_COUNT, "v does not serve")
    rebuild_metadata_store(cluster)

    assert sorted(list_volume_names(cluster)) == ["other", "v"]
    assert read_characters(cluster, "v") == "B" * BLOCK_COUNT
