"""A salvaged clone does not report the loss of a snapshot that a restored store does not list."""
import pytest

from clone_support import create_separate_clone
from harness import HEAL_TIMEOUT, make_block, require_condition, wait_until
from metadata_support import rebuild_metadata_store, replace_metadata_store, save_metadata_store
from volume_support import get_data_loss, write_volume


def change_chain(cluster, volume):
    server = cluster.get_chain(volume)[1]
    cluster.kill(server)
    write_volume(cluster, volume, make_block("Q"))
    cluster.start(server)
    require_condition(cluster.wait_for_health(), f"not healthy after the return of {server}")


def salvage_from_former_member(cluster, volume):
    *lost_members, former_member = cluster.get_chain(volume)
    cluster.kill(former_member)
    write_volume(cluster, volume, make_block("B"), 1)
    cluster.kill(*lost_members)
    for server in lost_members:
        cluster.run_command("server", "remove", server, "--force")
    cluster.start(former_member)
    require_condition(wait_until(lambda: "is salvaged" in cluster.run_process(
        "volume", "salvage", volume, "--accept-loss", "--force").stdout, HEAL_TIMEOUT),
        "the salvage has not finished")


@pytest.mark.parametrize("is_store_older", [True, False], ids=["older_store", "control"])
def test_existing_parent_snapshot_is_not_reported_as_lost(start_cluster, is_store_older):
    cluster = start_cluster(6, settings=["recovery.rebalance=false"])
    cluster.run_command("volume", "create", "parent", "--size", "1M")
    write_volume(cluster, "parent", make_block("P"))
    cluster.run_command("snapshot", "create", "parent@first")
    if is_store_older:
        save_metadata_store(cluster)
    cluster.run_command("snapshot", "create", "parent@base")
    create_separate_clone(cluster)
    if not is_store_older:
        save_metadata_store(cluster)
    replace_metadata_store(cluster, is_restored=True)
    rebuild_metadata_store(cluster)
    change_chain(cluster, "parent")

    salvage_from_former_member(cluster, "clone")

    require_condition(cluster.connect_client("clone").read_data(0) == make_block("P"),
                      "the inherited block is unreadable")
    assert "parent snapshot is lost" not in get_data_loss(cluster, "clone")
