"""`volume show` reports the loss for every clone that inherits from a parent that was given up."""
import pytest

from clone_support import create_parent, read_first_block
from harness import HELD_REQUEST_TIMEOUT, IO_TIMEOUT, require_condition, wait_until
from limit_support import restrict_placement

PARENT_SERVERS = ["storage-1", "storage-2", "storage-3"]
CLONE_SERVERS = ["storage-4", "storage-5", "storage-6"]


@pytest.mark.parametrize("volume", ["child", "grandchild"], ids=["control", "trigger"])
def test_descendant_of_lost_parent_reports_the_loss(start_cluster, volume):
    cluster = start_cluster(6, settings=["recovery.rebalance=false"])
    with restrict_placement(cluster, PARENT_SERVERS):
        create_parent(cluster)
    with restrict_placement(cluster, CLONE_SERVERS):
        cluster.run_command("volume", "clone", "parent@base", "child")
        cluster.run_command("snapshot", "create", "child@base")
        cluster.run_command("volume", "clone", "child@base", "grandchild")
    cluster.kill(*PARENT_SERVERS)
    for server in PARENT_SERVERS:
        cluster.get_store_path(server).unlink()
    cluster.start(*PARENT_SERVERS)
    require_condition(
        wait_until(lambda: cluster.explain_volume("parent").count("(disk_blank)") == 3, IO_TIMEOUT),
        "the leader has not seen the blank disks")

    cluster.run_command("volume", "delete", "parent", "--force")
    result = read_first_block(cluster.connect_client(volume), IO_TIMEOUT)
    require_condition(result == "EIO", f"the inherited block gave result={result[:16]}")

    assert wait_until(lambda: cluster.run_json("volume", "show", volume)["data_loss"],
                      HELD_REQUEST_TIMEOUT), cluster.run_command("volume", "show", volume)
