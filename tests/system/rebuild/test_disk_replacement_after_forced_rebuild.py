"""A volume that has served since a forced rebuild survives the loss of one member's disk."""
import shutil
import time

import pytest

from harness import require_condition
from metadata_support import (force_rebuild, rebuild_metadata_store, replace_metadata_store,
                              require_server_count)

WRITE_TIMEOUT = 20
REGISTRATION_DELAY = 2  # Seconds in which the leader learns of the blank disk.


@pytest.mark.parametrize("is_forced", [True, False], ids=["forced", "control"])
def test_guest_writes_after_a_disk_replacement(start_cluster, is_forced):
    cluster = start_cluster(5, settings=["recovery.rebalance=false"])
    cluster.run_command("volume", "create", "v", "--size", "1M")
    machine = cluster.start_vm("v")
    machine.write_block("A")
    members = cluster.get_chain("v")
    dead_server = next(node for node in cluster.get_node_ids("storage") if node not in members)
    if is_forced:
        cluster.kill(dead_server)
    replace_metadata_store(cluster, is_restored=False)
    (force_rebuild if is_forced else rebuild_metadata_store)(cluster)
    cluster.kill(dead_server)
    cluster.run_command("server", "remove", dead_server, "--force")
    require_condition(cluster.wait_for_health(), "not healthy after the rebuild")
    machine.write_block("B")

    cluster.kill(members[1])
    shutil.rmtree(cluster.get_store_path(members[1]).parent)
    cluster.start(members[1])
    require_server_count(cluster, 4)
    time.sleep(REGISTRATION_DELAY)

    assert machine.try_write("C", WRITE_TIMEOUT), cluster.explain_volume("v")
    assert cluster.wait_for_health(), cluster.explain_volume("v")
