"""The sessions of a volume that continues from an older disk."""

import pytest

from cluster import wait_until
from test_chain_changes import (read_data, restore_data_directories, save_data_directories,
                                write_data)
from test_rollbacks import BLOCK_SIZE, wait_until_accepted

pytestmark = pytest.mark.host_environment


def test_session_that_a_rollback_restores_does_not_fence_its_process(cluster, work_directory):
    """The old disk lacks the end of this process's first session, and all of its second one."""
    cluster.create_volume("disk")
    head, *_ = chain = cluster.get_chain("disk")
    with cluster.connect("disk") as handle:
        handle.pwrite(b"A" * BLOCK_SIZE, 0)
        cluster.pause(head)
        save_data_directories(cluster, [head], work_directory)
        cluster.resume(head)
    wait_until(lambda: not cluster.run_json("volume", "show", "disk")["attached_gateways"],
               "the first session has ended")
    write_data(cluster)
    wait_until(lambda: not cluster.run_json("volume", "show", "disk")["attached_gateways"],
               "the second session has ended")
    cluster.wait_until_healthy()
    cluster.kill(*chain)
    restore_data_directories(cluster, [head], work_directory)
    cluster.start(head)
    wait_until_accepted(cluster, "volume", "confirm", "disk", head)
    content = write_data(cluster)
    assert read_data(cluster) == content
