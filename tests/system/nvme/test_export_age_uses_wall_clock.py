"""An export stays outdated after its gateway has lost its records, whatever that host's date."""
import struct
import time

import pytest

from clock_offset import restart_with_clock_offset
from harness import BLOCK_SIZE, make_block
from nvme_support import try_write
from ownership_support import restart_gateway
from raw_nvme import RESERVATION_CONFLICT, Controller, NvmeError


@pytest.mark.parametrize("offset_seconds", [3600, 0], ids=["clock_is_behind", "control"])
def test_outdated_export_cannot_write(cluster, tmp_path, offset_seconds):
    cluster.create_volume("v", "4M")
    export = cluster.run_json("nvme", "create", "v", "host", "--gateway", "gateway-1")
    Controller(export).read(BLOCK_SIZE)
    writer = Controller(cluster.run_json("nvme", "create", "v", "other", "--gateway", "gateway-2"))
    writer.write(make_block("a"))
    cluster.run_command("nvme", "delete", "v", "other")
    time.sleep(1)  # The times of the export and of the new file must differ.
    restart_gateway(cluster, loses_clients_file=True)
    offset_path = restart_with_clock_offset(cluster, ["gateway-1"], [time.CLOCK_REALTIME], tmp_path)
    with open(offset_path, "r+b") as file:
        file.write(struct.pack("q", offset_seconds * 10**9))

    assert try_write(Controller(export), make_block("b")) == str(NvmeError(RESERVATION_CONFLICT))
