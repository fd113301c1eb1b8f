"""A second `config rebuild`, which `status` asks for, adopts a volume that the first one missed."""
import time

import pytest

from harness import require_condition
from metadata_support import (BLOCK_COUNT, fill_volume, force_rebuild,
                              has_problem, list_volume_names,
                              read_characters, rebuild_metadata_store, replace_metadata_store,
                              require_server_count, require_status, save_metadata_store)


@pytest.mark.parametrize("case", ["known_servers_forced", "added_servers_unforced",
                                  "control_servers_up", "control_empty_store"])
def test_second_rebuild_adopts_volume_that_moved_after_backup(start_cluster, case):
    """The restored store has volume v on three servers that were drained after the backup. Its
    current servers are down during the first rebuild, which must not take that for a deletion."""
    is_added = case == "added_servers_unforced"
    cluster = start_cluster(server_count=3 if is_added else 6,
                            settings=["recovery.rebalance=false"])
    cluster.run_command("volume", "create", "v", "--size", "4M")
    fill_volume(cluster, "v", "A")
    old_chain = cluster.get_chain("v")
    save_metadata_store(cluster)
    if is_added:
        cluster.run_command("server", "add", "--count", 3)
        require_server_count(cluster, 6)
    for server in old_chain:
        cluster.run_command("server", "drain", server, "--wait")
    fill_volume(cluster, "v", "B")
    new_chain = cluster.get_chain("v")
    require_condition(not set(old_chain) & set(new_chain), f"{old_chain=} {new_chain=}")

    stopped_servers = [] if case == "control_servers_up" else new_chain
    if stopped_servers:
        cluster.kill(*stopped_servers)
    replace_metadata_store(cluster, is_restored=case != "control_empty_store")
    print(force_rebuild(cluster) if stopped_servers else rebuild_metadata_store(cluster))
    if stopped_servers:
        cluster.start(*stopped_servers)
        require_server_count(cluster, 6)
        require_status(cluster, lambda status: has_problem(status, "config_rolled_back"),
                       "status asks for a second rebuild")
        print(cluster.run_command("status"))
        print(rebuild_metadata_store(cluster))
    require_server_count(cluster, 6)
    time.sleep(3)

    names = list_volume_names(cluster)
    print(cluster.run_command("status"))
    if "v" not in names:
        cluster.stop(*new_chain)
        replicas = {server: cluster.check_store(server)["replicas"] for server in new_chain}
        raise AssertionError(f"volume v no longer exists: {names=}, fsck finds {replicas=}")
    assert read_characters(cluster, "v") == "B" * BLOCK_COUNT


@pytest.mark.parametrize("is_restored", [True, False],
                         ids=["restored_store", "control_empty_store"])
def test_io_is_held_while_servers_of_missed_volume_are_down(start_cluster, is_restored):
    """The gateway must not fail the I/O of a running VM after the first rebuild."""
    cluster = start_cluster(server_count=3, settings=["recovery.rebalance=false"])
    cluster.run_command("volume", "create", "v", "--size", "4M")
    machine = cluster.start_vm("v")
    machine.write_block("A")
    old_chain = cluster.get_chain("v")
    save_metadata_store(cluster)
    cluster.run_command("server", "add", "--count", 3)
    require_server_count(cluster, 6)
    for server in old_chain:
        cluster.run_command("server", "drain", server, "--wait")
    cluster.kill(*cluster.get_chain("v"))
    replace_metadata_store(cluster, is_restored)
    force_rebuild(cluster)
    time.sleep(2)
    machine.start_write("B")
    assert not machine.wait_for_prompt(15), f"the write was not held: output={machine.output!r}"


def test_id_that_version_0_2_0_purged_is_no_proof_of_a_deletion(empty_cluster):
    """The first rebuild ran under 0.2.0, and the second one runs after the upgrade."""
    cluster = empty_cluster
    cluster.start_from_fixture("purged-volume-id")
    require_status(cluster, lambda status: has_problem(status, "config_rolled_back"),
                   "status asks for a rebuild")
    rebuild_metadata_store(cluster)
    assert list_volume_names(cluster) == ["v"]
    assert read_characters(cluster, "v") == "A" * BLOCK_COUNT
