"""`volume salvage` must bound the lost bytes, and `server remove` must keep a last copy."""
import contextlib
import time

import nbd
import pytest

from harness import BLOCK_SIZE, make_block, require_condition, wait_until


def start_merge(start_cluster, is_paused, lost_block_count):
    """Returns (cluster, former member, temporary member). The two hold different writes."""
    cluster = start_cluster(server_count=5, settings=["recovery.rebalance=false"])
    cluster.run_command("volume", "create", "v", "--size", "4M")
    client = cluster.connect_client("v")
    client.write_blocks("A", 0, 16)
    survivor, former_member, other_member = cluster.get_chain("v")
    cluster.kill(former_member)
    client.write_blocks("B", 16, lost_block_count)
    cluster.kill(other_member)
    client.write_blocks("C", 100, 16)
    client.close_connection()
    temporary_member = cluster.get_chain("v")[-1]
    if is_paused:
        cluster.run_command("recovery", "pause")
    cluster.kill(survivor)
    for server in (survivor, other_member):
        cluster.run_command("server", "remove", server, "--force")
    cluster.start(former_member)
    require_condition(wait_until(lambda: former_member in cluster.get_chain("v"), 30),
                      f"{former_member} does not rejoin")
    time.sleep(5)
    return cluster, former_member, temporary_member


@pytest.mark.parametrize("is_paused", [True, False], ids=["before_merge", "control_after_merge"])
def test_salvage_reports_upper_bound_of_lost_bytes(start_cluster, is_paused):
    """The bound must hold before the replicas are merged, too."""
    cluster = start_merge(start_cluster, is_paused, lost_block_count=50)[0]
    print(cluster.run_command("volume", "salvage", "v"))
    assert cluster.run_json("volume", "salvage", "v")["max_lost_bytes"] >= 50 * BLOCK_SIZE


def test_remove_refuses_only_holder_of_acknowledged_writes(start_cluster):
    """The temporary member is partial, and no other server has its writes."""
    cluster, _, temporary_member = start_merge(start_cluster, is_paused=True, lost_block_count=0)
    print(cluster.explain_volume("v"))
    assert not cluster.try_command("server", "remove", temporary_member)


@pytest.mark.open_bug
def test_block_whose_write_a_salvage_lost_returns_an_error(start_cluster):
    """No remaining replica knows the offsets of the lost writes, so block 16 reads as zeroes."""
    cluster = start_merge(start_cluster, is_paused=False, lost_block_count=1)[0]
    require_condition(
        wait_until(lambda: not cluster.run_json("volume", "salvage", "v")["needs_merge"], 30),
        "the merge did not finish")
    cluster.run_command("volume", "salvage", "v", "--accept-loss", "--force")
    client = cluster.connect_client("v")
    with contextlib.suppress(nbd.Error):
        is_content_correct = client.read_data(16) == make_block("B")
        assert is_content_correct, "block 16 has neither its last write nor an error"
