"""Linux does not time out with a deep queue on a volume that has a bandwidth limit."""
import time

import pytest

from harness import require_condition
from nvme_support import DEVICE

LOAD_SECONDS = 45


@pytest.mark.parametrize("queue_depth", [100, 8], ids=["deep_queue", "control"])
def test_limited_volume_keeps_its_controller(cluster, start_linux_host, queue_depth):
    cluster.run("volume", "create", "v", "--size", "16M", "--bandwidth-limit", "2M")
    host = start_linux_host(
        cluster.run_json("nvme", "create", "v", "host", "--gateway", "gateway-1"))

    host.run(f"/sbin/fio --name=load --filename={DEVICE} --ioengine=libaio --direct=1 --rw=write "
             f"--bs=1m --iodepth={queue_depth} --time_based --runtime=600 >/dev/null 2>&1 &")
    time.sleep(LOAD_SECONDS)

    require_condition(cluster.run_json("volume", "show", "v")["used_bytes"], "fio has not written")
    reset_count = host.run("dmesg").count("starting error recovery")
    assert reset_count == 0
