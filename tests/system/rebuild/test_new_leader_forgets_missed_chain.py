"""A volume waits for the servers of its latest chain, also under a new config leader.

`config rebuild --force` misses both members of that chain, and adopts the earlier one from a former
member. The two return, and become unreachable again before the second rebuild.
"""
import time

import nbd
import pytest

from harness import BLOCK_SIZE, CONFIG_NODES, make_block, require_condition, wait_until
from metadata_support import (rebuild_metadata_store, replace_metadata_store, require_server_count,
                              require_status)


def try_read(cluster):
    """Returns the first byte of the volume, or None if the handshake waits."""
    handle = nbd.NBD()
    handle.aio_connect_uri(cluster.get_nbd_uri("v", "gateway-2"))
    if wait_until(lambda: handle.poll(100) is not None and handle.aio_is_ready(), 15, 0):
        return bytes(handle.pread(BLOCK_SIZE, 0)[:1])
    return None


@pytest.mark.parametrize("has_leader_crash", [True, False], ids=["leader_crash", "control"])
def test_volume_waits_for_its_latest_chain(start_cluster, has_leader_crash):
    cluster = start_cluster(server_count=5, settings=["recovery.rebalance=false"])
    cluster.run_command("volume", "create", "v", "--size", "1M")
    client = cluster.connect_client("v")
    client.write_data(make_block("A"), 0)
    former_member, *latest_members = cluster.get_chain("v")
    cluster.pause(former_member)
    client.write_data(make_block("A"), 1)  # The paused member may still receive this one.
    client.write_data(make_block("B"), 0)
    client.close_connection()

    cluster.kill(*latest_members, *CONFIG_NODES)
    cluster.resume(former_member)
    replace_metadata_store(cluster, is_restored=False)
    require_server_count(cluster, 3)
    rebuild_metadata_store(cluster, "--force")
    cluster.start(*latest_members)
    require_server_count(cluster, 5)
    require_status(cluster, lambda status: "config rebuild" in str(status["problems"]),
                   "status asks for a second rebuild")
    time.sleep(1)
    cluster.pause(*latest_members)
    if has_leader_crash:
        leader = cluster.get_status()["config"]["leader"]
        cluster.kill(leader)
        require_status(cluster, lambda status: status["config"]["leader"] != leader, "new leader")
        cluster.start(leader)

    data = try_read(cluster)
    cluster.resume(*latest_members)
    require_server_count(cluster, 5)
    wait_until(lambda: cluster.try_command("config", "rebuild"), 5)
    require_condition(cluster.wait_for_health(), "not healthy after the servers have returned")
    final_data = cluster.connect_client("v").read_data(0)[:1]
    data_loss = cluster.run_json("volume", "show", "v")["data_loss"]
    assert data in (None, b"B") and final_data == b"B", f"{data=} {final_data=} {data_loss=}"
