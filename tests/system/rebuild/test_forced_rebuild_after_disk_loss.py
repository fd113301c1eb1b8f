"""After a forced rebuild, a blank disk outside the adopted chain counts as a missing server.

The latest chain is a survivor, which the rebuild misses, and a temporary member, which has lost its
disk. The volume must not continue from the former members. A survivor that has restarted may run on
an old copy of its disk, and the stamps are lost, so only that case needs --accept-loss.
"""
import shutil

import pytest

from disk_support import GATEWAYS
from harness import CONFIG_NODES, HEAL_TIMEOUT, make_block, require_condition, wait_until
from metadata_support import (rebuild_metadata_store, replace_metadata_store, require_server_count,
                              wait_for_stamps)
from volume_support import get_data_loss, read_first_character


@pytest.mark.parametrize("is_disk_lost, is_restarted", [(True, True), (True, False), (False, True)],
                         ids=["lost_disk", "lost_disk_and_running_survivor", "control"])
def test_volume_waits_for_the_missed_member(start_cluster, is_disk_lost, is_restarted):
    cluster = start_cluster(server_count=5, settings=["recovery.rebalance=false"])
    cluster.run_command("volume", "create", "v", "--size", "1M")
    client = cluster.connect_client("v")
    client.write_data(make_block("A"), 0)
    survivor, *former_members = cluster.get_chain("v")
    cluster.pause(*former_members)
    client.write_data(make_block("A"), 1)  # The paused members may still receive this one.
    client.write_data(make_block("B"), 0)
    client.close_connection()
    (temporary_member,) = set(cluster.get_chain("v")) - {survivor}

    (cluster.kill if is_restarted else cluster.pause)(survivor)
    cluster.kill(temporary_member, *CONFIG_NODES, *GATEWAYS)
    if is_disk_lost:
        shutil.rmtree(cluster.get_store_path(temporary_member).parent)
    cluster.resume(*former_members)
    replace_metadata_store(cluster, is_restored=False)
    cluster.start(temporary_member, *GATEWAYS)
    require_server_count(cluster, 4)
    print(rebuild_metadata_store(cluster, "--force"))
    early_character = read_first_character(cluster, "v")

    (cluster.start if is_restarted else cluster.resume)(survivor)
    require_server_count(cluster, 5)
    wait_until(lambda: cluster.try_command("config", "rebuild"), 5)
    needs_confirmation = is_disk_lost and is_restarted
    if needs_confirmation:
        advice = ["volume", "confirm", "v", survivor, "--accept-loss"]
        wait_until(lambda: " ".join(advice) in cluster.run_process("status").stdout and
                   cluster.try_command(*advice), HEAL_TIMEOUT)
    require_condition(cluster.wait_for_health(), "not healthy after the survivor has returned")
    final_character = read_first_character(cluster, "v")
    assert early_character in ("B", None) and final_character == "B", (
        f"{early_character=} {final_character=} data_loss={get_data_loss(cluster, 'v')!r}")
    assert bool(get_data_loss(cluster, "v")) == needs_confirmation


@pytest.mark.open_bug
def test_volume_waits_for_the_missed_member_beside_a_disk_that_has_registered(start_cluster):
    """The new disk registers before the store is lost, so nothing shows that it is blank."""
    cluster = start_cluster(server_count=5, settings=["recovery.rebalance=false"])
    cluster.run_command("volume", "create", "v", "--size", "1M")
    client = cluster.connect_client("v")
    client.write_data(make_block("A"), 0)
    require_condition(cluster.wait_for_health(), "not healthy after the first write")
    survivor, *former_members = cluster.get_chain("v")
    cluster.pause(*former_members)
    client.write_data(make_block("A"), 1)  # The paused members may still receive this one.
    client.write_data(make_block("B"), 0)
    client.close_connection()
    (temporary_member,) = set(cluster.get_chain("v")) - {survivor}

    cluster.kill(survivor, temporary_member, *GATEWAYS)
    shutil.rmtree(cluster.get_store_path(temporary_member).parent)
    cluster.start(temporary_member)
    require_server_count(cluster, 2)
    wait_for_stamps(cluster)
    cluster.kill(*CONFIG_NODES)
    cluster.resume(*former_members)
    replace_metadata_store(cluster, is_restored=False)
    cluster.start(*GATEWAYS)
    require_server_count(cluster, 4)
    rebuild_metadata_store(cluster, "--force")

    assert read_first_character(cluster, "v", HEAL_TIMEOUT) in ("B", None)
