"""A `config rebuild` that is refused must leave a working zone working."""
import time

import pytest

from harness import HELD_REQUEST_TIMEOUT, make_block, require_condition
from metadata_support import (fill_volume, has_problem, rebuild_metadata_store,
                              replace_metadata_store, require_server_count, require_status)


@pytest.mark.parametrize("is_rebuild_tried", [True, False], ids=["refused_rebuild", "control"])
def test_refused_rebuild_has_no_effect(start_cluster, is_rebuild_tried):
    """Chains still change and volumes are still created afterwards."""
    cluster = start_cluster(server_count=6, settings=["recovery.rebalance=false"])
    cluster.run_command("volume", "create", "missed", "--size", "4M")
    fill_volume(cluster, "missed", "A")
    missed_chain = cluster.get_chain("missed")
    time.sleep(2)  # Every server learns the revision.
    cluster.kill(*missed_chain)
    replace_metadata_store(cluster, is_restored=False)
    rebuild_metadata_store(cluster, "--force")
    cluster.run_command("volume", "create", "v", "--size", "4M")
    client = cluster.connect_client("v")
    client.write_blocks("A", 0, 1)
    chain = cluster.get_chain("v")
    cluster.start(*missed_chain)
    require_server_count(cluster, 6)
    require_status(cluster, lambda status: has_problem(status, "config_rolled_back"),
                   "status asks for a second rebuild")
    cluster.kill(missed_chain[0])  # It holds no replica of v.

    if is_rebuild_tried:
        result = cluster.run_process("config", "rebuild")
        print(result)
        require_condition(result.returncode == 1, f"the rebuild was not refused: {result}")
    cluster.kill(chain[0])
    is_written = client.wait_for_reply(client.start_write(make_block("B"), 0), HELD_REQUEST_TIMEOUT)
    creation = cluster.run_process("volume", "create", "w", "--size", "4M")
    assert (is_written, creation.stderr) == (True, "")
