"""`catena status` reports a client that waits because its gateway reaches no storage server."""
import time

import nbd
import pytest

from harness import BLOCK_SIZE, require_condition, wait_until
from packet_filter import end_partition, list_hosts, start_partition
from volume_support import fill_blocks

# docs/monitoring.md promises `guest_stall` after 2 s.
REPORT_TIMEOUT = 15


def start_read(cluster, export_name):
    """Returns a function that returns whether a read, sent after the cut, has its reply."""
    handle = nbd.NBD()
    handle.connect_uri(cluster.get_nbd_uri(export_name))
    handle.pread(BLOCK_SIZE, 0)
    cut_gateway_off(cluster)
    cookie = handle.aio_pread(nbd.Buffer(BLOCK_SIZE), BLOCK_SIZE)
    return lambda: handle.poll(100) and handle.aio_command_completed(cookie)


def start_machine(cluster):
    """Returns a function that returns whether a QEMU, started after the cut, has its disk."""
    cut_gateway_off(cluster)
    machine = cluster.start_qemu(cluster.get_qemu_arguments("v"), timeout=1, repeats_open=True)
    return lambda: machine.wait_for_prompt(0.1)


def restart_gateway_of_machine(cluster):
    """Returns a function that returns whether a running QEMU's write has its reply."""
    machine = cluster.start_vm("v")
    machine.write_block("B")
    cut_gateway_off(cluster)
    cluster.kill("gateway-1")
    cluster.start("gateway-1")
    machine.start_write("C")
    time.sleep(5)  # The leader may still list the gateway as unreachable.
    return lambda: machine.wait_for_write(0.1)


def cut_gateway_off(cluster):
    start_partition(list_hosts(cluster, "gateway-1"), list_hosts(cluster, "storage"))


@pytest.mark.parametrize("client", ["running_machine", "starting_machine", "snapshot_reader",
                                    "volume_reader"])
def test_status_reports_waiting_client(cluster, client):
    cluster.create_volume("v", "8M")
    fill_blocks(cluster, "v", "A", gateway="gateway-2")
    cluster.run_command("snapshot", "create", "v@nightly")
    require_condition(cluster.wait_for_health(), "the cluster is not healthy")

    if client == "running_machine":
        is_answered = restart_gateway_of_machine(cluster)
    elif client == "starting_machine":
        is_answered = start_machine(cluster)
    else:
        is_answered = start_read(cluster, "v@nightly" if client == "snapshot_reader" else "v")
    time.sleep(3)
    is_reported = wait_until(
        lambda: "guest_stall" in [problem["kind"] for problem in cluster.get_status()["problems"]],
        REPORT_TIMEOUT)
    report = cluster.run_command("status") + cluster.explain_volume("v")
    require_condition(not is_answered(), "the client does not wait")
    end_partition()
    require_condition(wait_until(is_answered, REPORT_TIMEOUT), "the client waits after the cut")

    assert is_reported, report
