"""After a rebuild, a server that is only down must not count as having lost its disk."""
import pytest

from harness import HELD_REQUEST_TIMEOUT, require_condition
import shutil
from metadata_support import (BLOCK_COUNT, fill_volume, has_problem, read_characters,
                              rebuild_metadata_store, replace_metadata_store, require_server_count,
                              save_metadata_store, wait_for_status)

STORES = pytest.mark.parametrize("is_restored", [False, True],
                                 ids=["empty_store", "control_restored_store"])


def create_filled_volume(start_cluster):
    cluster = start_cluster(server_count=6, settings=["recovery.rebalance=false"])
    cluster.run_command("volume", "create", "v", "--size", "4M")
    fill_volume(cluster, "v", "A")
    save_metadata_store(cluster)
    return cluster


@STORES
def test_lone_restarted_member_waits_for_missing_members(start_cluster, is_restored):
    """The member is not accepted without `volume confirm`, so the later writes survive on the two
    members that return."""
    cluster = create_filled_volume(start_cluster)
    stale_server, *current_servers = cluster.get_chain("v")
    cluster.kill(stale_server)
    fill_volume(cluster, "v", "B")
    require_condition(set(cluster.get_chain("v")) == set(current_servers), "unexpected chain")

    cluster.kill(*current_servers)
    replace_metadata_store(cluster, is_restored)
    cluster.start(stale_server)
    require_server_count(cluster, 4)
    rebuild_metadata_store(cluster, "--force")
    print(cluster.run_command("volume", "show", "v"))
    machine = cluster.start_qemu(cluster.get_qemu_arguments("v", "gateway-2"),
                                 timeout=HELD_REQUEST_TIMEOUT)
    early_character = machine.read_character(HELD_REQUEST_TIMEOUT)
    machine.kill_process()

    cluster.start(*current_servers)
    require_server_count(cluster, 6)
    if wait_for_status(cluster, lambda status: has_problem(status, "config_rolled_back"), 5):
        rebuild_metadata_store(cluster)
    require_condition(cluster.wait_for_health(), "the cluster does not heal")
    print(cluster.run_command("volume", "show", "v"))
    assert (early_character, read_characters(cluster, "v")) == (None, "B" * BLOCK_COUNT)


@STORES
def test_salvage_refuses_while_former_members_are_down(start_cluster, is_restored):
    """`volume salvage --accept-loss` must not give up the data of two servers that are only down.
    They would be emptied when they return."""
    cluster = create_filled_volume(start_cluster)
    survivor, *stopped_servers = cluster.get_chain("v")
    cluster.kill(*stopped_servers)
    client = cluster.connect_client("v")
    client.write_blocks("B", 0, 1)  # The survivor gets a temporary member.
    client.close_connection()
    replace_metadata_store(cluster, is_restored)
    rebuild_metadata_store(cluster, "--force")
    cluster.kill(survivor)
    shutil.rmtree(cluster.directory / "data" / survivor)
    cluster.start(survivor)
    require_server_count(cluster, 4)

    print(cluster.explain_volume("v"))
    print(cluster.run_process("volume", "salvage", "v", "--accept-loss"))
    cluster.start(*stopped_servers)
    require_condition(cluster.wait_for_health(), "the cluster does not heal")
    assert read_characters(cluster, "v") == "B" + "A" * (BLOCK_COUNT - 1)
