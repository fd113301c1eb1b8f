"""A deleted NVMe export does not excuse a silent gateway that also had an NBD reader."""
import time

import pytest

from harness import make_block, require_condition, wait_until
from ownership_support import create_volume, isolate_gateway, start_reader, wait_until_attached
from raw_nvme import Controller

REPORT_TIMEOUT = 60


@pytest.mark.parametrize("has_export", [True, False], ids=["export", "control"])
def test_volume_with_a_reader_is_not_deleted(cluster, has_export):
    create_volume(cluster)
    reader = start_reader(cluster)
    if has_export:
        export = cluster.run_json("nvme", "create", "v", "host1")
        Controller({**export, "address": cluster.get_node("gateway-1")["nvme_address"]}).write(
            make_block("A"))
        cluster.run_command("nvme", "delete", "v", "host1")
    else:
        writer = cluster.start_vm("v")
        writer.write_block("A")
        writer.quit_process()
    time.sleep(3)  # The gateway and the servers report once a second.
    wait_until_attached(cluster, "gateway-1")
    isolate_gateway(cluster, "config")
    require_condition(
        wait_until(lambda: not cluster.run_json("volume", "show", "v")["attached_gateways"],
                   REPORT_TIMEOUT), "the last report of gateway-1 has not expired")
    require_condition(reader.read_character() == "A", "the reader does not work")

    is_deleted = cluster.try_command("volume", "delete", "v")

    assert not is_deleted, f"the reader's next read returns {reader.read_character(10)}"
