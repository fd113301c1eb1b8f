"""A Connect whose subsystem NQN is not UTF-8 delays no other host."""
import struct
import time

import pytest

import raw_nvme
from harness import require_condition

OPEN_TIMEOUT = 3  # A Connect takes milliseconds.


def start_connect(address, volume_name):
    queue = raw_nvme.Queue(address)
    nqn = b"nqn.2026-01.internal.catena:" + volume_name + b":5:1:00"
    queue.start_command(raw_nvme.FABRICS, 0, 127, data=struct.pack(
        "<16xH238x256s256s256x", 0xffff, nqn, raw_nvme.HOST_NQN.encode()))
    return queue


@pytest.mark.parametrize("volume_name", [b"v\xff", b"unknown"], ids=["not_utf8", "control"])
def test_other_host_connects_after_a_malformed_connect(start_cluster, volume_name):
    cluster = start_cluster(settings=["gateway.thread_count=1"])
    cluster.run("volume", "create", "v", "--size", "16M")
    export = cluster.run_json("nvme", "create", "v", "host", "--gateway", "gateway-1")
    require_condition(cluster.wait_for_health(), "not healthy")
    malformed_queue = start_connect(export["address"], volume_name)
    time.sleep(0.2)

    start_time = time.monotonic()
    try:
        raw_nvme.Controller(export)
        result = "ok"
    except raw_nvme.NvmeError as error:
        result = str(error)
    duration = time.monotonic() - start_time

    malformed_queue.socket.close()
    assert result == "ok" and duration < OPEN_TIMEOUT, f"result={result} after {duration:.1f} s"
