"""A held write gets a reservation conflict, although Linux resets the controller after 30 s."""
import pytest

from harness import make_block, require_condition, wait_until
from raw_nvme import Controller
from nvme_support import DEVICE

# The promised 60 s, a whole cycle of timeout and reconnect, and a margin.
HOLD_TIMEOUT = 100


@pytest.mark.parametrize("io_timeout_ms", [None, 600_000], ids=["default", "control_long_timeout"])
def test_held_write_gets_reservation_conflict(cluster, start_linux_host, io_timeout_ms):
    cluster.run("volume", "create", "v", "--size", "16M")
    owner = Controller(cluster.run_json("nvme", "create", "v", "a", "--gateway", "gateway-1"))
    owner.write(make_block("a"))
    host = start_linux_host(cluster.run_json("nvme", "create", "v", "b", "--gateway", "gateway-2"))
    if io_timeout_ms:
        host.run(f"echo {io_timeout_ms} >/sys/block/nvme0c0n1/queue/io_timeout")

    host.run(f"touch /tmp/status; (dd if=/dev/zero of={DEVICE} bs=4096 count=1 oflag=direct "
             "2>/dev/null; echo $? >/tmp/status) &")
    require_condition(
        wait_until(lambda: cluster.get_metric("gateway-2", "gateway_held_clients") == 1, 20),
        "the write is not held")
    wait_until(lambda: host.run("cat /tmp/status"), HOLD_TIMEOUT, interval=2)

    status = host.run("cat /tmp/status")
    reconnect_count = host.run("dmesg").count("reconnected")
    assert status == "1", (f"the write has exit status {status!r} after {HOLD_TIMEOUT} s and "
                           f"reconnect_count={reconnect_count}, expected a failure")
    assert "is owned by" in (cluster.directory / "logs" / "gateway-2.log").read_text()
