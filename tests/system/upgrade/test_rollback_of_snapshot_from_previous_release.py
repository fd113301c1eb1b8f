"""The loss of a snapshot is reported, also if version 0.3.0 has created it."""
import time

import pytest

from clone_support import create_separate_clone
from disk_support import GATEWAYS, restore_stores, save_stores
from harness import (CATENA_0_3_0_BINARY, CATENA_BINARY, CONFIG_NODES, make_block,
                     require_condition)
from metadata_support import require_server_count, wait_for_stamps
from volume_support import get_data_loss, write_volume


@pytest.mark.parametrize("binary", [CATENA_BINARY, CATENA_0_3_0_BINARY],
                         ids=["control", "upgraded"])
def test_clone_of_discarded_snapshot_is_reported(start_cluster, binary):
    cluster = start_cluster(6, settings=["recovery.rebalance=false"], binary=binary)
    cluster.run_command("volume", "create", "base", "--size", "1M")
    write_volume(cluster, "base", make_block("P"))
    chain = cluster.get_chain("base")
    time.sleep(1)
    save_stores(cluster, chain)
    cluster.run_command("snapshot", "create", "base@s")
    create_separate_clone(cluster, "base@s", "c")
    cluster.restart_with_binary(CATENA_BINARY)
    wait_for_stamps(cluster)
    cluster.kill(*chain, *CONFIG_NODES, *GATEWAYS)
    restore_stores(cluster, chain)
    cluster.start()
    require_server_count(cluster, 6)
    if not cluster.wait_for_health(5):
        cluster.run_command("volume", "salvage", "base", "--accept-loss")
    require_condition(cluster.wait_for_health(), "not healthy after the restart")
    time.sleep(2)

    require_condition(cluster.connect_client("c").read_data(0) is None, "the clone is readable")
    problems = cluster.get_status()["problems"]
    assert get_data_loss(cluster, "c") or any(entry.get("volume") == "c" for entry in problems), (
        f"{problems=}\n{cluster.run_command('volume', 'show', 'c')}")
