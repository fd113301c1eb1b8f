"""A forced rebuild serves a written volume as a new, empty one, and then deletes its data.

Promise (docs/rebuild.md): after `config rebuild --force`, a volume that may have moved to the
missing servers changes its chain only once they have returned, or after `--accept-loss`. When they
return, a second rebuild adopts their state.

What goes wrong: etcd was saved while a `volume create` was in progress, so it has the volume's
record with epoch 0. The volume is written later. After a restore of etcd, a forced rebuild misses
the volume's three servers. The leader finishes the "creation" on three other servers, and clients
read zeroes. When the servers with the data return, it deletes their replicas. The status is OK, and
`volume show` reports no loss.

Cause: `Rebuild::restore_volume` (src/config/rebuild/rebuild.cc) sets `is_rebuilt` only if the epoch
is not 0, so `find_rebuild_blocker` ignores the volume, and `plan_first_chain`
(src/config/chains/chain_planner.cc) places it anew in an epoch above that of the real replicas.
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


@pytest.mark.open_bug("saved_during_creation")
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
    wait_until(lambda: cluster.run_json("volume", "show", "v")["health"] == "healthy", 12)
    cluster.start(*SERVERS)
    require_server_count(cluster, 2 * len(SERVERS))
    time.sleep(3)
    if has_problem(get_status(cluster), "config_rolled_back"):
        rebuild_metadata_store(cluster)
    require_condition(cluster.wait_for_health(), "not healthy after the servers' return")

    assert read_characters(cluster, "v") == "A" * BLOCK_COUNT, (
        cluster.run_command("volume", "show", "v") + cluster.run_command("server", "list"))
