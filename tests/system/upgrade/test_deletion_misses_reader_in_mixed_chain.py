"""An unforced deletion spares a volume whose reader uses a gateway that the leader cannot hear,
also if the servers that report the volume still run version 0.3.0."""
import concurrent.futures
import os
import signal
import time

import pytest

from harness import (CATENA_0_3_0_BINARY, CATENA_BINARY, CONFIG_NODES, HEAL_TIMEOUT,
                     require_condition, wait_until)
from packet_filter import list_hosts, start_partition
from volume_support import fill_blocks

REPORT_SECONDS = 4
# Above the interval of a gateway's reports, and below the 2 s for which a deletion awaits one.
CUT_DELAY_SECONDS = 1.3
SERVERS = ["storage-1", "storage-2", "storage-3"]


def start_mixed_cluster(start_cluster, upgraded_servers, reader_gateways):
    """Its volume v is written, and has then had a reader on each of `reader_gateways`."""
    cluster = start_cluster(binary=CATENA_0_3_0_BINARY)
    cluster.binary = CATENA_BINARY
    nodes = [*CONFIG_NODES, "gateway-1", "gateway-2", *upgraded_servers]
    cluster.stop(*nodes)
    cluster.start(*nodes)
    require_condition(cluster.wait_for_health(), f"not healthy after the upgrade of {nodes}")
    cluster.create_volume("v", "8M")
    fill_blocks(cluster, "v", "A")
    for gateway in reader_gateways:
        reader = cluster.connect_client("v", gateway)
        reader.read_data(0)
        reader.close_connection()
    return cluster


@pytest.mark.parametrize("upgraded_servers, isolated_servers", [
    pytest.param([], [], id="no_upgraded_server"),
    pytest.param(SERVERS[:1], SERVERS[:1], id="upgraded_server_is_cut_off"),
    pytest.param(SERVERS[:1], [], id="control_one_server"),
    pytest.param(SERVERS, SERVERS[:1], id="control_all_servers"),
])
def test_volume_with_second_reader_is_kept(start_cluster, upgraded_servers, isolated_servers):
    cluster = start_mixed_cluster(start_cluster, upgraded_servers, ["gateway-2"])
    qemu_arguments = cluster.get_qemu_arguments("v", "gateway-2")
    time.sleep(REPORT_SECONDS)

    start_partition(list_hosts(cluster, "gateway-2", *isolated_servers),
                    list_hosts(cluster, "config", "etcd"))
    time.sleep(REPORT_SECONDS)
    machine = cluster.start_qemu(qemu_arguments)
    require_condition(machine.is_open and machine.read_character() == "A", "cannot read v")

    assert not cluster.try_command("volume", "delete", "v"), "v was deleted while it is open"
    assert machine.read_character() == "A"


def test_volume_is_kept_for_a_reader_that_opens_during_the_deletion(start_cluster):
    """The paused gateway-1 delays the seals. Meanwhile gateway-2 reports no client, is cut off, and
    opens a reader. If the machine is too slow for that order, the assertion still holds."""
    cluster = start_mixed_cluster(start_cluster, [], ["gateway-1", "gateway-2"])
    qemu_arguments = cluster.get_qemu_arguments("v", "gateway-2")
    sides = list_hosts(cluster, "gateway-2"), list_hosts(cluster, "config", "etcd")
    paused_pid = cluster.get_node("gateway-1")["pid"]
    time.sleep(REPORT_SECONDS)

    cluster.pause("gateway-1")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        deletion = executor.submit(cluster.try_command, "volume", "delete", "v")
        time.sleep(CUT_DELAY_SECONDS)
        start_partition(*sides)
        machine = cluster.start_qemu(qemu_arguments)
        was_served = machine.is_open and machine.read_character() == "A"
        os.kill(paused_pid, signal.SIGCONT)
        is_deleted = deletion.result()

    assert not (is_deleted and was_served), "v was deleted while it is open"
    if not is_deleted:
        assert was_served and machine.read_character() == "A"


def test_volume_whose_readers_have_left_is_deleted(start_cluster):
    cluster = start_mixed_cluster(start_cluster, [], ["gateway-1", "gateway-2"])

    assert wait_until(lambda: cluster.try_command("volume", "delete", "v"), HEAL_TIMEOUT)
