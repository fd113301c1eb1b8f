"""`config rebuild` must not continue a volume from an outdated replica."""
import time

import pytest

from harness import require_condition
from metadata_support import (BLOCK_COUNT, fill_volume, has_problem, read_characters,
                              rebuild_metadata_store, replace_metadata_store, require_server_count,
                              wait_for_status)


@pytest.mark.parametrize("options", [[], ["--force"]], ids=["unforced", "forced"])
@pytest.mark.parametrize("is_chain_down", [True, False], ids=["current_servers_down", "control"])
def test_unforced_rebuild_loses_no_writes(start_cluster, is_chain_down, options):
    """A former member keeps the old activation, and its two peers have deleted their replicas. The
    current members are down during the rebuild, and their writes must survive."""
    cluster = start_cluster(server_count=6, settings=["recovery.rebalance=false"])
    cluster.run_command("volume", "create", "v", "--size", "4M")
    fill_volume(cluster, "v", "A")
    stale_server, *drained_servers = cluster.get_chain("v")
    cluster.kill(stale_server)
    cluster.run_command("server", "remove", stale_server)
    for server in drained_servers:
        cluster.run_command("server", "drain", server, "--wait")
    fill_volume(cluster, "v", "B")
    current_servers = cluster.get_chain("v")

    if is_chain_down:
        cluster.kill(*current_servers)
    replace_metadata_store(cluster, is_restored=False)
    cluster.start(stale_server)
    require_server_count(cluster, 3 if is_chain_down else 6)
    if cluster.try_command("config", "rebuild", *options):
        time.sleep(8)  # No client is connected.
    cluster.start(*current_servers)
    require_server_count(cluster, 6)
    if wait_for_status(cluster, lambda status: has_problem(status, "config_rolled_back"), 5):
        rebuild_metadata_store(cluster)
    require_condition(cluster.wait_for_health(), "the cluster does not heal")
    print(cluster.run_command("volume", "show", "v"), cluster.run_command("status"))
    assert read_characters(cluster, "v") == "B" * BLOCK_COUNT
