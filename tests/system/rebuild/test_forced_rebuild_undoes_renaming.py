"""Servers that a forced rebuild has missed bring back later renamings and a parent's deletion."""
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
