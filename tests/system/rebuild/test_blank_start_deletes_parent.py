"""The deleted parent of a missed clone is kept while the clone's servers run on blank disks.

They return on their original disks afterwards. The control omits the first start.
"""
import shutil
import time

import pytest

from clone_support import PARENT_BLOCK, create_parent, create_separate_clone
from harness import require_condition
from metadata_support import (list_volume_names, rebuild_metadata_store, replace_metadata_store,
                              require_server_count, wait_for_stamps)

SERVER_COUNT = 6
CLEANUP_SECONDS = 3


@pytest.mark.parametrize("has_blank_start", [True, False], ids=["blank_start", "control"])
def test_missed_clone_keeps_its_parent(start_cluster, has_blank_start):
    cluster = start_cluster(SERVER_COUNT)
    create_parent(cluster)
    create_separate_clone(cluster)
    servers = cluster.get_chain("clone")
    cluster.run_command("volume", "delete", "parent")
    wait_for_stamps(cluster)
    cluster.kill(*servers)
    replace_metadata_store(cluster, is_restored=False)
    rebuild_metadata_store(cluster, "--force")

    if has_blank_start:
        directories = [cluster.get_store_path(server).parent for server in servers]
        for directory in directories:
            directory.rename(f"{directory}.original")
        cluster.start(*servers)
        require_server_count(cluster, SERVER_COUNT)
        time.sleep(CLEANUP_SECONDS)
        cluster.kill(*servers)
        for directory in directories:
            shutil.rmtree(directory)
            shutil.move(f"{directory}.original", directory)
    cluster.start(*servers)
    require_server_count(cluster, SERVER_COUNT)
    time.sleep(CLEANUP_SECONDS)
    rebuild_metadata_store(cluster)

    require_condition("clone" in list_volume_names(cluster), "the clone is not restored")
    assert cluster.run_json("volume", "list", "--search", "+deleted"), "the parent is deleted"
    assert cluster.connect_client("clone").read_data(0) == PARENT_BLOCK
