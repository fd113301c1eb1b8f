"""An idle gateway looks for a process once, however many volumes it has used."""
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest

from harness import BLOCK_SIZE

VOLUME_COUNT = 4000
MEASUREMENT_SECONDS = 5


def count_read_calls(pid):
    return int(re.search(r"syscr: (\d+)", Path(f"/proc/{pid}/io").read_text())[1])


@pytest.mark.parametrize("sends_disconnect", [pytest.param(True, id="control"),
                                              pytest.param(False, id="closed_socket")])
def test_idle_gateway_does_no_work_for_deleted_volumes(start_cluster, sends_disconnect):
    cluster = start_cluster(capacity="2G")
    gateway = cluster.get_node("gateway-1")
    cluster.run_command("volume", "create", "v", "--size", "1G", "--count", VOLUME_COUNT)

    def read_first_block(index):
        handle = nbd.NBD()
        handle.set_export_name(f"v{index}")
        handle.connect_unix(gateway["nbd_socket"])
        handle.pread(BLOCK_SIZE, 0)
        if sends_disconnect:
            handle.shutdown()

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(read_first_block, range(VOLUME_COUNT)))
    cluster.run_command("volume", "delete", "v", "--count", VOLUME_COUNT)
    time.sleep(65)  # The gateway forgets deleted volumes once a minute.

    first_count = count_read_calls(gateway["pid"])
    time.sleep(MEASUREMENT_SECONDS)
    calls_per_second = (count_read_calls(gateway["pid"]) - first_count) / MEASUREMENT_SECONDS

    assert calls_per_second < VOLUME_COUNT / 4
