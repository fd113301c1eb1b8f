"""A change that a command has confirmed while the volume's servers were down outlasts a rebuild.

Every server runs again before the rebuild, which needs no --force. The control keeps them running.
"""
import pytest

from harness import CONFIG_NODES, require_condition
from metadata_support import (fill_volume, read_characters, rebuild_metadata_store,
                              replace_metadata_store, require_server_count)


def run_changes_and_rebuild(cluster, are_servers_down, commands):
    """Returns whether all `commands` have succeeded."""
    stopped_servers = cluster.get_node_ids("storage") if are_servers_down else []
    if stopped_servers:
        cluster.kill(*stopped_servers)
        require_server_count(cluster, 0)
    results = [cluster.run_process(*command) for command in commands]
    has_succeeded = all(result.returncode == 0 for result in results)
    assert has_succeeded or (are_servers_down and "catena: pending: " in results[0].stderr), results
    cluster.kill(*CONFIG_NODES)
    if stopped_servers:
        cluster.start(*stopped_servers)
    replace_metadata_store(cluster, is_restored=False)
    require_server_count(cluster, 3)
    rebuild_metadata_store(cluster)
    require_condition(cluster.wait_for_health(), "not healthy after the rebuild")
    return has_succeeded


@pytest.mark.parametrize("are_servers_down", [True, False], ids=["servers_down", "control"])
def test_name_opens_the_restored_volume(cluster, are_servers_down):
    for name, character in (("db", "O"), ("db-restored", "N")):
        cluster.create_volume(name, "1M")
        fill_volume(cluster, name, character)
    commands = [("volume", "rename", "db", "db-retired"), ("volume", "rename", "db-restored", "db")]

    if run_changes_and_rebuild(cluster, are_servers_down, commands):
        assert read_characters(cluster, "db")[0] == "N", cluster.run_command("volume", "list")


@pytest.mark.parametrize("are_servers_down", [True, False], ids=["servers_down", "control"])
def test_protected_volume_is_not_deleted(cluster, are_servers_down):
    cluster.create_volume("db", "1M")
    commands = [("volume", "update", "db", "--protect")]

    if run_changes_and_rebuild(cluster, are_servers_down, commands):
        assert not cluster.try_command("volume", "delete", "db")


@pytest.mark.open_bug("servers_down")
@pytest.mark.parametrize("are_servers_down", [True, False], ids=["servers_down", "control"])
def test_limit_remains(cluster, are_servers_down):
    cluster.create_volume("db", "1M")
    commands = [("volume", "update", "db", "--iops-limit", "100")]

    if run_changes_and_rebuild(cluster, are_servers_down, commands):
        assert cluster.run_json("volume", "show", "db")["iops_limit"] == 100
