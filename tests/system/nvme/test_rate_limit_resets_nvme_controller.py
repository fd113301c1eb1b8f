"""Promise (docs/nvme.md, Limits; docs/nbd.md): a controller has the volume's rate limits, and
requests over a limit wait. Linux reconnects only after 30 s without an answer from a faulty chain.

Without any fault, a deep queue on a volume with a bandwidth limit makes the kernel time out and
reset the controller every 31 s. Each reset stops all of the volume's I/O for the reconnect delay,
which is 10 s with os-brick. The kernel resends the requests in the order of their tags, so one can
starve: a write has waited for the whole of a run of 150 s, whose backlog was 50 s.

Cause: the target offers 4 queues of 128 commands of 1 MiB (src/nvme/protocol.h) whatever the
limits, and Linux's timeout includes the time for which a command waits for them.
"""
import time

import pytest

from harness import require_condition
from nvme_support import DEVICE

LOAD_SECONDS = 45


@pytest.mark.open_bug("deep_queue")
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
