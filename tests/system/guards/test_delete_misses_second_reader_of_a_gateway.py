"""`volume delete` without `--force` deletes an image that is read through a cut-off gateway.

Promise (docs/cli.md): `volume delete` needs `--force` if the volume has a client, or if an
unreachable gateway may have one.

A machine reads an image and exits. Its gateway then loses the config service, and a second machine
starts there and reads the image, as promised. The deletion succeeds. In the control there was no
earlier reader, and the deletion is refused.

Cause: the head reports an OPEN only if it changes the newest reader's gateway
(`OwnershipHandler::append_tag`), and `apply_session_report` (src/config/chains/attachments.cc)
renews `reader_time` only then. `list_lost_client_gateways` therefore takes the gateway's report
from after the first reader as proof that it has no client.
"""
import time

import pytest

from harness import require_condition
from metadata_support import fill_volume
from packet_filter import list_hosts, start_partition

REPORT_DELAY = 4  # Longer than the age at which a gateway's report is outdated.


@pytest.mark.open_bug("second_reader")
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
