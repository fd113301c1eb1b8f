"""A power loss during a write, and the runbook's `server skip`. No disk is old or damaged."""
import time

import nbd
import pytest

from cluster import wait_until as wait_for_value
from harness import CONFIG_NODES, HEAL_TIMEOUT, require_condition, wait_until
from metadata_support import get_status, has_problem, wait_for_stamps

GATEWAYS = ("gateway-1", "gateway-2")
BLOCK = b"A" * 4096


def connect_volume(cluster):
    handle = nbd.NBD()
    handle.set_export_name("v")
    handle.connect_unix(cluster.get_node("gateway-1")["nbd_socket"])
    return handle


def skip_head_after_power_loss(cluster, has_write_in_flight):
    cluster.run_command("volume", "create", "v", "--size", "4M")
    head, *others = cluster.get_chain("v")
    handle = connect_volume(cluster)
    handle.pwrite(BLOCK, 0)
    wait_for_stamps(cluster)
    # The head loses power last, which widens the window between its append and its successor's.
    cluster.kill(*CONFIG_NODES, *others)
    if has_write_in_flight:
        handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"B" * 4096)), 0)
    time.sleep(1)
    cluster.kill(head, *GATEWAYS)
    cluster.start(*CONFIG_NODES, *others, *GATEWAYS)
    require_condition(wait_until(
        lambda: f"server skip {head}" in cluster.run_process("status").stdout, HEAL_TIMEOUT),
        "status does not advise the skip")
    cluster.run_command("server", "skip", head)
    handle = connect_volume(cluster)
    require_condition(handle.pread(4096, 0) == BLOCK, "the acknowledged write is lost")
    handle.pwrite(BLOCK, 4096)
    handle.shutdown()
    cluster.start(head)


def wait_for_outcome(cluster):
    """Returns the status once the volume is healthy, or has three copies and a preserved one."""
    def find_status():
        status = get_status(cluster)
        return status and status["servers"]["up"] == 4 and (
            status["volumes"]["healthy"] == 1 or has_problem(status, "replica_preserved")
            and status["volumes"]["by_copy_count"][3] == 1) and status

    return wait_for_value(find_status, "the volume is healthy or has a preserved replica")


@pytest.mark.parametrize("has_write_in_flight", [True, False], ids=["write_in_flight", "control"])
def test_volume_that_awaits_the_operator_has_no_deadline(start_cluster, has_write_in_flight):
    cluster = start_cluster(server_count=4)
    skip_head_after_power_loss(cluster, has_write_in_flight)
    wait_for_outcome(cluster)

    def has_no_deadline():
        status = cluster.get_status()
        recovery = status["recovery"]
        return (not recovery["heal_deadline"] and not recovery["withdrawn_heal_deadline"] and
                recovery["volumes_awaiting_operator"] == 1 - status["volumes"]["healthy"])

    assert wait_until(has_no_deadline, HEAL_TIMEOUT), cluster.run_process("status").stdout
