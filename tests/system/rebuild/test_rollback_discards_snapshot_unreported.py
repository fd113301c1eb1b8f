"""A snapshot that a rollback discards is reported, and so are its clones.

The members restart on copies of their disks from before `snapshot create`.
"""
import time

import pytest

from clone_support import create_separate_clone
from disk_support import GATEWAYS, lose_power_afterwards, restore_stores, save_stores
from harness import CONFIG_NODES, make_block, require_condition
from metadata_support import require_server_count, wait_for_stamps
from volume_support import get_data_loss, write_volume


@pytest.mark.parametrize("are_disks_old", [True, False], ids=["old_disks", "control"])
def test_clone_works_or_is_reported(start_cluster, are_disks_old):
    cluster = start_cluster(server_count=6, settings=["recovery.rebalance=false"])
    cluster.run_command("volume", "create", "base", "--size", "1M")
    write_volume(cluster, "base", make_block("P"))
    chain = cluster.get_chain("base")
    time.sleep(1)
    save_stores(cluster, chain)
    cluster.run_command("snapshot", "create", "base@s")
    create_separate_clone(cluster, "base@s", "c")
    wait_for_stamps(cluster)
    cluster.kill(*chain, *CONFIG_NODES, *GATEWAYS)
    if are_disks_old:
        restore_stores(cluster, chain)
    cluster.start()
    require_server_count(cluster, 6)
    if not cluster.wait_for_health(10):
        print(cluster.run_command("volume", "confirm", "base", chain[0], "--accept-loss"))
    require_condition(cluster.wait_for_health(), "not healthy after the restart")
    time.sleep(2)

    is_readable = cluster.connect_client("c").read_data(0) == make_block("P")
    states = [entry["state"] for entry in cluster.run_json("snapshot", "list", "base")]
    problems = cluster.get_status()["problems"]
    assert is_readable or states == ["lost"] or get_data_loss(cluster, "c") or any(
        problem.get("volume") == "c" for problem in problems), (
        f"{states=} {problems=} {get_data_loss(cluster, 'base')=}\n"
        f"{cluster.run_command('volume', 'show', 'c')}")


@pytest.mark.parametrize("are_disks_old", [True, False], ids=["old_disks", "control"])
def test_snapshot_survives_or_loss_is_reported(cluster, are_disks_old):
    cluster.run_command("volume", "create", "v", "--size", "1M")
    write_volume(cluster, "v", make_block("P"))
    chain = cluster.get_chain("v")
    wait_for_stamps(cluster)
    with lose_power_afterwards(cluster):
        save_stores(cluster, chain)
        cluster.run_command("snapshot", "create", "v@s")
    if are_disks_old:
        restore_stores(cluster, chain)
    cluster.start()
    require_server_count(cluster, 3)
    is_waiting = not cluster.wait_for_health(15)
    assert is_waiting or get_data_loss(cluster, "v") or cluster.run_json("snapshot", "list", "v")
