"""`volume delete` needs `--force` beside a writer that only the other members can report.

The config service loses its route to one gateway and to one member, as if they shared a host. The
chain keeps working, and a client starts on that gateway.
"""
import time

import pytest

from harness import require_condition
from metadata_support import fill_volume, require_server_count
from packet_filter import list_hosts, start_partition

USAGE_REPORT_INTERVAL = 5


@pytest.mark.parametrize("member_index", [0, -1], ids=["head", "control_tail"])
def test_delete_needs_force_while_a_client_writes(cluster, member_index):
    cluster.run_command("volume", "create", "v", "--size", "4M")
    arguments = cluster.get_qemu_arguments("v")
    fill_volume(cluster, "v", "A")
    time.sleep(USAGE_REPORT_INTERVAL + 2)
    member = cluster.get_chain("v")[member_index]

    start_partition(list_hosts(cluster, "config"), list_hosts(cluster, "gateway-1", member))
    require_server_count(cluster, 2)
    machine = cluster.start_qemu(arguments)
    machine.write_block("B")
    time.sleep(2 * USAGE_REPORT_INTERVAL)
    machine.write_block("C")
    require_condition(member in cluster.get_chain("v"), f"{member} has left the chain")

    assert not cluster.try_command("volume", "delete", "v"), "v has a writing client"
