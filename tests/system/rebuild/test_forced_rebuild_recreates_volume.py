"""A forced rebuild does not finish a creation that the restored store has only begun.

The volume was completed and written after the backup, on the servers that the rebuild misses.
"""
import subprocess
import time

import pytest

from harness import CONFIG_NODES, require_condition, wait_until
from metadata_support import (BLOCK_COUNT, fill_volume, force_rebuild, get_status, has_problem,
                              list_volume_names, read_characters, rebuild_metadata_store,
                              replace_metadata_store, require_server_count, save_metadata_store)

SERVERS = ["storage-1", "storage-2", "storage-3"]


def save_store_during_creation(cluster):
    """Pauses the servers, which widens the time between the creation's two commits."""
    cluster.pause(*SERVERS)
    creation = subprocess.Popen([cluster.binary, "volume", "create", "v", "--size", "1M"],
                                env=cluster.environment, stdout=subprocess.DEVNULL)
    cluster.exit_stack.callback(creation.kill)
    require_condition(wait_until(lambda: list_volume_names(cluster) == ["v"], 5, 0.05),
                      "the volume is not listed")
    cluster.kill(*CONFIG_NODES)
    cluster.resume(*SERVERS)
    save_metadata_store(cluster)
    require_condition(creation.wait(60) == 0, "the creation has failed")


@pytest.mark.parametrize("is_creating", [True, False], ids=["saved_during_creation", "control"])
def test_volume_on_missed_servers_keeps_its_data(start_cluster, is_creating):
    cluster = start_cluster(len(SERVERS),
                            settings=["failure_timeout=5s", "recovery.rebalance=false"])
    if is_creating:
        save_store_during_creation(cluster)
    else:
        cluster.run_command("volume", "create", "v", "--size", "1M")
        save_metadata_store(cluster)
    fill_volume(cluster, "v", "A")
    cluster.run_command("server", "add", "--count", len(SERVERS))
    require_server_count(cluster, 2 * len(SERVERS))
    require_condition(sorted(cluster.get_chain("v")) == SERVERS, "the volume has moved")

    cluster.kill(*SERVERS)
    replace_metadata_store(cluster, is_restored=True)
    force_rebuild(cluster)
    wait_until(lambda: get_status(cluster)["volumes"]["healthy"] == 1, 12)
    cluster.start(*SERVERS)
    require_server_count(cluster, 2 * len(SERVERS))
    time.sleep(3)
    if has_problem(get_status(cluster), "config_rolled_back"):
        rebuild_metadata_store(cluster)
    require_condition(cluster.wait_for_health(), "not healthy after the servers' return")

    assert read_characters(cluster, "v") == "A" * BLOCK_COUNT, (
        cluster.run_command("volume", "show", "v") + cluster.run_command("server", "list"))
