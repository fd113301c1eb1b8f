"""`volume delete` needs `--force` beside a reader on a cut-off gateway.

That also holds if the gateway has reported the end of an earlier reader before it was cut off.
"""
import time

import pytest

from harness import require_condition
from metadata_support import fill_volume
from packet_filter import list_hosts, start_partition

REPORT_DELAY = 4  # Longer than the age at which a gateway's report is outdated.


@pytest.mark.parametrize("has_earlier_reader", [True, False],
                         ids=["second_reader", "control_first_reader"])
def test_delete_needs_force_while_a_client_reads(cluster, has_earlier_reader):
    cluster.run_command("volume", "create", "v", "--size", "4M")
    arguments = cluster.get_qemu_arguments("v")
    fill_volume(cluster, "v", "A")
    if has_earlier_reader:
        earlier_reader = cluster.start_qemu(arguments)
        require_condition(earlier_reader.read_character() == "A", "the earlier reader failed")
        earlier_reader.quit_process()
    time.sleep(REPORT_DELAY)

    start_partition(list_hosts(cluster, "config"), list_hosts(cluster, "gateway-1"))
    reader = cluster.start_qemu(arguments)
    time.sleep(REPORT_DELAY)
    require_condition(reader.read_character() == "A", "the reader failed")

    assert not cluster.try_command("volume", "delete", "v"), (
        f"v was deleted, and its client now reads {reader.read_character(timeout=5)!r}")
