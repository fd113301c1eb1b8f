"""`config rebuild` must not restore a deleted volume, even after 256 later deletions."""
import shutil
import time

import pytest

from harness import CONFIG_NODES, make_block, require_condition, wait_until
from metadata_support import ETCD_NODES, require_server_count, require_status


@pytest.mark.parametrize("deletion_count", [256, 255], ids=["displaced", "control"])
def test_deleted_volume_stays_deleted_after_rebuild(start_cluster, deletion_count):
    """One member is down during the deletion. All servers report to the rebuild, without
    --force."""
    cluster = start_cluster(server_count=4)
    cluster.run_command("volume", "create", "v", "--size", "4M")
    client = cluster.connect_client("v")
    client.write_data(make_block("A"), 0)
    client.close_connection()
    absent_server = cluster.get_chain("v")[0]
    cluster.kill(absent_server)
    cluster.run_command("volume", "delete", "v", "--force")
    time.sleep(2)
    cluster.run_command("volume", "create", "other", "--size", "1M", "--count", deletion_count)
    cluster.run_command("volume", "delete", "other", "--count", deletion_count)
    require_status(cluster, lambda status: status["volumes"]["pending_deletions"] <= 1,
                   "pending_deletions <= 1")
    time.sleep(2)

    cluster.kill(*CONFIG_NODES)
    for node in ETCD_NODES:
        shutil.rmtree(cluster.get_node(node)["data_directory"])
    cluster.start(absent_server, *CONFIG_NODES)
    require_status(cluster, lambda status: status["config"]["rolled_back"], "config.rolled_back")
    require_server_count(cluster, 4)
    require_condition(wait_until(lambda: cluster.try_command("config", "rebuild"), 30, interval=2),
                      "config rebuild is refused")
    require_status(cluster, lambda status: not status["config"]["rolled_back"],
                   "the rebuild is active")
    time.sleep(3)
    names = [volume["name"] for volume in cluster.run_json("volume", "list")]
    assert names == [], cluster.run_process("status").stdout
