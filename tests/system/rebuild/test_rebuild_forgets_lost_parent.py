"""A clone whose parent snapshot a rollback has discarded is still reported after a rebuild.

The control restarts the config service on its current store instead.
"""
import pytest

from clone_support import create_separate_clone, read_first_block
from disk_support import GATEWAYS, restore_stores, save_stores
from harness import (CONFIG_NODES, HEAL_TIMEOUT, IO_TIMEOUT, make_block, require_condition,
                     wait_until)
from metadata_support import (rebuild_metadata_store, replace_metadata_store, require_server_count,
                              wait_for_stamps)
from volume_support import get_data_loss, write_volume

REPORT_TIMEOUT = 20
SETTINGS = ["recovery.rebalance=false", "failure_timeout=5s"]


def clone_and_discard_snapshot(cluster, snapshot, clone):
    """Restores the stores of the volume `base` from before `snapshot`."""
    chain = cluster.get_chain("base")
    wait_for_stamps(cluster)
    save_stores(cluster, chain)
    cluster.run_command("snapshot", "create", snapshot)
    create_separate_clone(cluster, snapshot, clone)
    wait_for_stamps(cluster)
    cluster.kill(*chain, *CONFIG_NODES, *GATEWAYS)
    restore_stores(cluster, chain)
    cluster.start()
    require_server_count(cluster, 6)
    require_condition(
        wait_until(lambda: cluster.try_command("volume", "confirm", "base", chain[0],
                                               "--accept-loss"), HEAL_TIMEOUT), "no confirmation")
    require_condition(cluster.wait_for_health(), "not healthy after the confirmation")
    require_condition(get_data_loss(cluster, clone), f"no report for clone={clone}")


@pytest.mark.parametrize("is_rebuilt", [True, False], ids=["rebuilt", "control"])
def test_lost_parent_stays_reported(start_cluster, is_rebuilt):
    cluster = start_cluster(server_count=6, settings=SETTINGS)
    cluster.run_command("volume", "create", "base", "--size", "1M")
    write_volume(cluster, "base", make_block("P"))
    clone_and_discard_snapshot(cluster, "base@s", "c")
    require_condition("parent snapshot is lost" in get_data_loss(cluster, "c"), "no first report")

    if is_rebuilt:
        replace_metadata_store(cluster, is_restored=False)
        rebuild_metadata_store(cluster)
    else:
        cluster.kill(*CONFIG_NODES)
        cluster.start(*CONFIG_NODES)
    require_condition(cluster.wait_for_health(), "not healthy after the config service's restart")

    is_reported = wait_until(lambda: get_data_loss(cluster, "c"), REPORT_TIMEOUT)
    report = cluster.run_command("status") + cluster.run_command("volume", "show", "c")
    require_condition(read_first_block(cluster.connect_client("c"), IO_TIMEOUT) == "EIO",
                      "the inherited block is readable")
    assert is_reported, report


@pytest.mark.open_bug("intact_snapshot")
@pytest.mark.parametrize("has_intact_snapshot", [True, False], ids=["intact_snapshot", "control"])
def test_lost_parent_stays_reported_after_a_second_rollback(start_cluster, has_intact_snapshot):
    cluster = start_cluster(server_count=6, settings=SETTINGS)
    cluster.run_command("volume", "create", "base", "--size", "1M")
    write_volume(cluster, "base", make_block("P"))
    clone_and_discard_snapshot(cluster, "base@first", "c0")
    if has_intact_snapshot:
        cluster.run_command("snapshot", "create", "base@intact")
    clone_and_discard_snapshot(cluster, "base@last", "c1")

    require_condition(read_first_block(cluster.connect_client("c0"), IO_TIMEOUT) == "EIO",
                      "the inherited block is readable")
    assert get_data_loss(cluster, "c0"), cluster.run_command("volume", "show", "c0")
