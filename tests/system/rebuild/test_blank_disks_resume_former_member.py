"""After a rebuild, a volume whose latest members are on blank disks waits for the operator.

A former member has older data. The two start on blank disks before an unforced rebuild, or after a
forced one that has missed them.
"""
import shutil

import pytest

from disk_support import GATEWAYS
from harness import CONFIG_NODES, make_block
from metadata_support import rebuild_metadata_store, replace_metadata_store, require_server_count
from volume_support import get_data_loss, read_first_character

SERVER_COUNT = 5


@pytest.mark.parametrize("rebuild", ["unforced", "forced", None],
                         ids=["unforced_rebuild", "forced_rebuild", "control"])
def test_volume_waits_for_an_original_disk(start_cluster, rebuild):
    cluster = start_cluster(server_count=SERVER_COUNT, settings=["recovery.rebalance=false"])
    cluster.run_command("volume", "create", "v", "--size", "1M")
    client = cluster.connect_client("v")
    client.write_data(make_block("A"), 0)
    former_member, *latest_members = cluster.get_chain("v")
    cluster.pause(former_member)
    client.write_data(make_block("A"), 1)  # The paused member may still receive this one.
    client.write_data(make_block("B"), 0)
    client.close_connection()
    cluster.kill(*latest_members, *CONFIG_NODES, *GATEWAYS)
    cluster.resume(former_member)
    for server in latest_members:
        shutil.rmtree(cluster.get_store_path(server).parent)

    if rebuild:
        replace_metadata_store(cluster, is_restored=False)
    if rebuild == "forced":
        require_server_count(cluster, SERVER_COUNT - len(latest_members))
        rebuild_metadata_store(cluster, "--force")
    cluster.start()
    require_server_count(cluster, SERVER_COUNT)
    if rebuild == "unforced":
        rebuild_metadata_store(cluster)

    character = read_first_character(cluster, "v")
    assert character is None, (f"{character=} data_loss={get_data_loss(cluster, 'v')!r}\n"
                               f"{cluster.run_command('status')}")
