"""An empty or restored metadata store that hears only blank servers must reuse no volume id."""
import shutil

import pytest

from harness import CONFIG_NODES, HEAL_TIMEOUT, HELD_REQUEST_TIMEOUT, require_condition, wait_until
from metadata_support import (BLOCK_COUNT, fill_volume, get_etcd_directories, has_problem,
                              list_volume_names, read_characters, rebuild_metadata_store,
                              require_server_count, require_status, save_metadata_store)


@pytest.mark.parametrize("is_restored", [False, True], ids=["empty_store", "restored_store"])
@pytest.mark.parametrize("is_created_early, are_config_directories_kept",
                         [(True, False), (True, True), (False, False)],
                         ids=["created_before_old_servers_return", "config_directories_kept",
                              "control_created_after_rebuild"])
def test_new_volume_is_distinct_from_old_volume(start_cluster, is_created_early, is_restored,
                                                are_config_directories_kept):
    """The config hosts and their four storage servers are reinstalled while the other servers are
    off. A volume that is created then survives the rebuild, and its VM never reaches the other
    tenant's volume."""
    cluster = start_cluster(server_count=7, settings=["recovery.rebalance=false"])
    save_metadata_store(cluster)
    cluster.run_command("tenant", "create", "alice")
    cluster.run_command("volume", "create", "old", "--size", "4M", "--tenant", "alice")
    fill_volume(cluster, "old", "A")
    old_servers = cluster.get_chain("old")
    blank_servers = sorted({f"storage-{index}" for index in range(1, 8)} - set(old_servers))
    cluster.kill(*old_servers)  # One restart, so that the epoch of the volume rises.
    cluster.start(*old_servers)
    require_condition(cluster.wait_for_health(), "the cluster does not heal")

    cluster.kill(*CONFIG_NODES, *old_servers, *blank_servers, "gateway-1", "gateway-2")
    for node, path in get_etcd_directories(cluster).items():
        shutil.rmtree(path)
        if is_restored:
            shutil.copytree(cluster.directory / f"saved-{node}", path)
    for node in blank_servers + ([] if are_config_directories_kept else CONFIG_NODES[:3]):
        shutil.rmtree(cluster.directory / "data" / node)
    cluster.start(*CONFIG_NODES, *blank_servers, "gateway-1", "gateway-2")
    require_server_count(cluster, 4)
    print(cluster.run_command("status"))

    def start_new_vm():
        cluster.run_command("tenant", "create", "bob")
        cluster.run_command("volume", "create", "new", "--size", "4M", "--tenant", "bob")
        machine = cluster.start_vm("new", "gateway-2")
        machine.write_block("N")
        return machine

    if is_created_early and (is_restored or are_config_directories_kept):
        # The replicas' stored revisions reveal the loss. Without those, blank servers do not
        # confirm a store that knows other servers.
        problem = "config_rolled_back" if are_config_directories_kept else "config_starting"
        require_status(cluster, lambda status: has_problem(status, problem), problem)
        assert not cluster.try_command("volume", "create", "early", "--size", "4M")
        require_condition(wait_until(lambda: cluster.try_command("config", "rebuild", "--force"),
                                     HEAL_TIMEOUT), "the forced rebuild is refused")
    elif is_created_early:
        cluster.run_command("config", "bootstrap")  # The operator takes the zone for a new one.
    machine = start_new_vm() if is_created_early else None
    cluster.start(*old_servers)
    require_server_count(cluster, 7)
    require_status(cluster, lambda status: has_problem(status, "config_rolled_back"),
                   "status asks for a rebuild")
    print(rebuild_metadata_store(cluster))
    require_condition(cluster.wait_for_health(), "the cluster does not heal")
    machine = machine or start_new_vm()

    new_character = machine.read_character(HELD_REQUEST_TIMEOUT)
    machine.try_write("X", HELD_REQUEST_TIMEOUT)
    names = list_volume_names(cluster)
    old_characters = read_characters(cluster, "old") if "old" in names else None
    print(f"{names=} {new_character=} {old_characters=}")
    assert (names, new_character, old_characters) == (["new", "old"], "N", "A" * BLOCK_COUNT)
