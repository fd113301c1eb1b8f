"""An unforced deletion spares a volume whose reader uses a gateway that the leader cannot hear,
also if the servers that report the volume still run version 0.3.0."""
import time

import pytest

from harness import CATENA_0_3_0_BINARY, CATENA_BINARY, CONFIG_NODES, require_condition
from packet_filter import list_hosts, start_partition
from volume_support import fill_blocks

REPORT_SECONDS = 4
SERVERS = ["storage-1", "storage-2", "storage-3"]


@pytest.mark.parametrize("upgraded_servers, isolated_servers", [
    pytest.param([], [], id="no_upgraded_server"),
    pytest.param(SERVERS[:1], SERVERS[:1], id="upgraded_server_is_cut_off"),
    pytest.param(SERVERS[:1], [], id="control_one_server"),
    pytest.param(SERVERS, SERVERS[:1], id="control_all_servers"),
])
def test_volume_with_second_reader_is_kept(start_cluster, upgraded_servers, isolated_servers):
    cluster = start_cluster(binary=CATENA_0_3_0_BINARY)
    cluster.binary = CATENA_BINARY
    nodes = [*CONFIG_NODES, "gateway-1", "gateway-2", *upgraded_servers]
    cluster.stop(*nodes)
    cluster.start(*nodes)
    require_condition(cluster.wait_for_health(), f"not healthy after the upgrade of {nodes}")
    cluster.create_volume("v", "8M")
    fill_blocks(cluster, "v", "A")
    first_reader = cluster.connect_client("v", "gateway-2")
    first_reader.read_data(0)
    first_reader.close_connection()
    qemu_arguments = cluster.get_qemu_arguments("v", "gateway-2")
    time.sleep(REPORT_SECONDS)

    start_partition(list_hosts(cluster, "gateway-2", *isolated_servers),
                    list_hosts(cluster, "config", "etcd"))
    time.sleep(REPORT_SECONDS)
    machine = cluster.start_qemu(qemu_arguments)
    require_condition(machine.is_open and machine.read_character() == "A", "cannot read v")

    assert not cluster.try_command("volume", "delete", "v"), "v was deleted while it is open"
    assert machine.read_character() == "A"
