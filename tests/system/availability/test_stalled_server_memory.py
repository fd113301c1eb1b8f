"""Invariant I8: a server's memory does not grow with the duration of a stall.

A partition separates a gateway and a storage server from the rest of the zone. The guests of that
gateway send QUEUE_DEPTH requests each, which the gateway then resends for as long as they wait.
"""
import re
import time
from pathlib import Path

import nbd
import pytest

from harness import BLOCK_SIZE, IO_TIMEOUT, wait_until
from packet_filter import end_partition, list_hosts, start_partition

VOLUME_COUNT = 90
QUEUE_DEPTH = 2
REQUEST_SIZE = 256 * 1024
SETTLING_SECONDS = 10
MEASUREMENT_SECONDS = 40
MAX_GROWTH_MIB = 32
MAX_KEPT_MIB = 20


def get_anonymous_memory_mib(pid):
    return int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) // 1024


def start_request(client, command, offset):
    if command == "write":
        return client.start_write(b"b" * REQUEST_SIZE, offset // BLOCK_SIZE)
    return client.handle.aio_pread(nbd.Buffer(REQUEST_SIZE), offset)


@pytest.mark.parametrize("command", ["write", "read"])
def test_memory_of_a_stalled_server_does_not_grow(start_cluster, command):
    cluster = start_cluster(server_count=3, capacity="512M", settings=["max_poll_duration=0"])
    cluster.run_command("volume", "create", "v", "--size", "64M", "--count", VOLUME_COUNT)
    clients = [cluster.connect_client(f"v{index}") for index in range(VOLUME_COUNT)]
    for client in clients:
        client.write_data(b"a" * (QUEUE_DEPTH * REQUEST_SIZE), 0)
    time.sleep(3)  # The volumes return their credit after an idle second.
    pid = cluster.get_node("storage-1")["pid"]
    initial_mib = get_anonymous_memory_mib(pid)

    minority = list_hosts(cluster, "gateway-1", "storage-1")
    start_partition(minority, set(list_hosts(cluster, "")) - set(minority))
    requests = [(client, start_request(client, command, index * REQUEST_SIZE))
                for client in clients for index in range(QUEUE_DEPTH)]
    deadline = time.monotonic() + SETTLING_SECONDS
    while time.monotonic() < deadline:
        for client in clients:
            client.handle.poll(0)
        time.sleep(0.02)
    settled_mib = get_anonymous_memory_mib(pid)
    time.sleep(MEASUREMENT_SECONDS)
    stalled_mib = get_anonymous_memory_mib(pid)
    end_partition()

    print(f"initial_mib={initial_mib} settled_mib={settled_mib} stalled_mib={stalled_mib}")
    assert stalled_mib - settled_mib <= MAX_GROWTH_MIB
    assert all(client.wait_for_reply(cookie, IO_TIMEOUT) for client, cookie in requests)
    assert wait_until(lambda: cluster.get_metric("storage-1", "storage_request_bytes") == 0,
                      IO_TIMEOUT)
    assert wait_until(lambda: get_anonymous_memory_mib(pid) - initial_mib <= MAX_KEPT_MIB, 60)
    print(f"healed_mib={get_anonymous_memory_mib(pid)}")
