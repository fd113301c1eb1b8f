"""The original disks of missed servers stay usable after any number of starts on blank disks.

A forced rebuild misses both members of a volume. Each start on a new blank disk is what a server
does whose data directory does not outlast its reboot.
"""
import shutil

import pytest

from harness import IO_TIMEOUT
from metadata_support import (fill_volume, rebuild_metadata_store, replace_metadata_store,
                              require_server_count, wait_for_stamps)


@pytest.mark.parametrize("blank_start_count", [1, 2], ids=["control", "two_blank_starts"])
def test_original_disks_resume_the_volume(cluster, blank_start_count):
    former_member, *members = cluster.get_node_ids("storage")
    directories = [cluster.get_store_path(server).parent for server in members]
    cluster.run_command("volume", "create", "v", "--size", "4M")
    cluster.kill(former_member)
    fill_volume(cluster, "v", "A")
    wait_for_stamps(cluster)
    cluster.kill(*members)
    cluster.start(former_member)
    for directory in directories:
        directory.rename(directory.with_suffix(".original"))
    replace_metadata_store(cluster, is_restored=False)
    rebuild_metadata_store(cluster, "--force")
    for _ in range(blank_start_count):
        cluster.start(*members)
        require_server_count(cluster, 3)
        wait_for_stamps(cluster)
        cluster.kill(*members)
        for directory in directories:
            shutil.rmtree(directory)

    for directory in directories:
        directory.with_suffix(".original").rename(directory)
    cluster.start(*members)
    require_server_count(cluster, 3)
    wait_for_stamps(cluster)
    rebuild_metadata_store(cluster)

    machine = cluster.start_qemu(cluster.get_qemu_arguments("v"), timeout=IO_TIMEOUT)
    assert machine.read_character() == "A", cluster.explain_volume("v")
