"""Old copies of disks that have replaced those of missed servers do not resume a volume.

A forced rebuild misses two servers, which get blank disks. A new volume is then written on them.
The control runs a second rebuild first, after which they are no longer missed.
"""
import shutil
import time

import pytest

from disk_support import restore_stores, save_stores
from harness import HELD_REQUEST_TIMEOUT, require_condition
from metadata_support import (rebuild_metadata_store, replace_metadata_store, require_server_count,
                              wait_for_stamps)


@pytest.mark.parametrize("has_second_rebuild", [False, True], ids=["missed", "control"])
def test_old_disks_do_not_resume_a_new_volume(cluster, has_second_rebuild):
    servers = cluster.get_node_ids("storage")
    cluster.create_volume("earlier", "4M")
    cluster.run_command("volume", "delete", "earlier")
    cluster.kill(*servers[1:])
    replace_metadata_store(cluster, is_restored=False)
    rebuild_metadata_store(cluster, "--force")
    for server in servers[1:]:
        shutil.rmtree(cluster.get_store_path(server).parent)
    cluster.start(*servers[1:])
    require_server_count(cluster, len(servers))
    if has_second_rebuild:
        rebuild_metadata_store(cluster)
    cluster.create_volume("v", "4M")
    require_condition(sorted(cluster.get_chain("v")) == servers, "v lacks a member")
    writer = cluster.start_vm("v")
    writer.write_block("A")
    wait_for_stamps(cluster)
    save_stores(cluster, servers)
    writer.write_block("B")
    writer.quit_process()
    wait_for_stamps(cluster)
    time.sleep(3)
    print(cluster.run_process("status").stdout)

    cluster.kill()
    restore_stores(cluster, servers)
    cluster.start()
    require_server_count(cluster, len(servers))

    machine = cluster.start_qemu(cluster.get_qemu_arguments("v"), timeout=HELD_REQUEST_TIMEOUT)
    character = machine.read_character(HELD_REQUEST_TIMEOUT)
    assert character != "A", cluster.run_process("volume", "show", "v").stdout
