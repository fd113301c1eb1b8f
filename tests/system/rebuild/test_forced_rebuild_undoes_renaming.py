"""A forced rebuild undoes a renaming, and the deletion of a parent, for good.

Promise (docs/rebuild.md): "Until a missing server returns, a volume has the size, name, limits and
read-only flag of the rolled-back store. Later values on that server then replace them."

What goes wrong: etcd is restored from a backup, and `config rebuild --force` misses the servers of
two volumes that have exchanged their roles since (`db` became `db-old`, and `db-new` became `db`).
After the servers have returned, the limits are the later ones, but the names are not: `db` leads to
the retired data, and the live volume is `db-new`. The status is OK, and a second rebuild is
refused. In the same way, a parent that was deleted since is listed again and is writable, although
its servers know that it is hidden and have discarded its writes after the last snapshot.

Cause: `merge_missed_spec` (src/config/rebuild/missed_specs.cc) takes the returning server's name
only for an interrupted import, and never takes `is_hidden`. The leader then overwrites the servers'
records with its own.
"""
import pytest

from harness import require_condition
from metadata_support import (BLOCK_COUNT, fill_volume, force_rebuild, list_volume_names,
                              read_characters, rebuild_metadata_store, replace_metadata_store,
                              require_server_count, save_metadata_store)

SERVERS = ["storage-1", "storage-2", "storage-3"]
IOPS_LIMIT = 500


def restore_and_rebuild(cluster, misses_servers):
    """All volumes are on SERVERS. The added servers only let the forced rebuild get a report."""
    if misses_servers:
        cluster.kill(*SERVERS)
    replace_metadata_store(cluster, is_restored=True)
    if misses_servers:
        force_rebuild(cluster)
        cluster.start(*SERVERS)
    else:
        rebuild_metadata_store(cluster)
    require_server_count(cluster, len(SERVERS) + 1)
    require_condition(cluster.wait_for_health(), "not healthy after the rebuild")


def add_empty_server(cluster):
    cluster.run_command("recovery", "set", "recovery.rebalance", "false")
    cluster.run_command("server", "add")
    require_server_count(cluster, len(SERVERS) + 1)


@pytest.mark.open_bug("missed_servers")
@pytest.mark.parametrize("misses_servers", [True, False], ids=["missed_servers", "control"])
def test_names_of_returning_servers_replace_the_restored_ones(start_cluster, misses_servers):
    cluster = start_cluster(len(SERVERS))
    for name, character in (("db", "O"), ("db-new", "N")):
        cluster.run_command("volume", "create", name, "--size", "1M")
        fill_volume(cluster, name, character)
    add_empty_server(cluster)
    save_metadata_store(cluster)
    cluster.run_command("volume", "rename", "db", "db-old")
    cluster.run_command("volume", "rename", "db-new", "db")
    cluster.run_command("volume", "update", "db", "--iops-limit", IOPS_LIMIT)

    restore_and_rebuild(cluster, misses_servers)

    limits = [volume["iops_limit"] for volume in cluster.run_json("volume", "list")]
    require_condition(IOPS_LIMIT in limits, f"the later limit was not adopted: limits={limits}")
    assert read_characters(cluster, "db") == "N" * BLOCK_COUNT, list_volume_names(cluster)


@pytest.mark.open_bug("missed_servers")
@pytest.mark.parametrize("misses_servers", [True, False], ids=["missed_servers", "control"])
def test_deleted_parent_stays_deleted(start_cluster, misses_servers):
    cluster = start_cluster(len(SERVERS))
    cluster.run_command("volume", "create", "image", "--size", "1M")
    fill_volume(cluster, "image", "A")
    cluster.run_command("snapshot", "create", "image@base")
    cluster.run_command("volume", "clone", "image@base", "clone")
    fill_volume(cluster, "image", "B")
    add_empty_server(cluster)
    save_metadata_store(cluster)
    cluster.run_command("volume", "delete", "image", "--force")

    restore_and_rebuild(cluster, misses_servers)

    assert list_volume_names(cluster) == ["clone"], f"image has {read_characters(cluster, 'image')}"
