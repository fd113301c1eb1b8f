"""After a rebuild, `status` is not OK while a guest's write waits for its gateway."""
import time

import pytest
from harness import HEAL_TIMEOUT, require_condition, wait_until
from metadata_support import (rebuild_metadata_store, replace_metadata_store, wait_for_stamps,
                              wait_for_status)


@pytest.mark.parametrize("is_rebuilt", [False, True], ids=["control", "rebuilt"])
def test_status_names_stopped_gateway(cluster, is_rebuilt):
    cluster.run("volume", "create", "v", "--size", "4M")
    machine = cluster.start_vm("v")
    machine.write_block("A")
    require_condition(cluster.wait_for_health(), "the cluster is not healthy")
    cluster.kill("gateway-1")
    machine.start_write("B")
    if is_rebuilt:
        replace_metadata_store(cluster, is_restored=False)
        rebuild_metadata_store(cluster)
    time.sleep(8)
    require_condition(not machine.wait_for_write(0), "the write does not wait")
    output = cluster.run_command("status") + cluster.run_command("volume", "show", "v")
    assert cluster.get_status()["summary"]["level"] != "ok", output


def test_removed_gateway_stays_removed(cluster):
    """Its client has left a session on the replicas."""
    cluster.run("volume", "create", "v", "--size", "4M")
    cluster.start_vm("v").write_block("A")
    require_condition(cluster.wait_for_health(), "the cluster is not healthy")
    cluster.kill("gateway-1")
    require_condition(wait_until(lambda: cluster.try_command("gateway", "remove", "gateway-1"),
                                 HEAL_TIMEOUT), "the removal is refused")
    wait_for_stamps(cluster)  # The servers then have the last revision.
    replace_metadata_store(cluster, is_restored=False)
    rebuild_metadata_store(cluster)
    assert not wait_for_status(cluster, lambda status: "gateway-1" in str(status["problems"]), 30)
