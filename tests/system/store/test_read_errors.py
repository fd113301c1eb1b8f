"""Disks that fail reads without losing their content. Needs root."""
import os
import time

import pytest

from harness import BLOCK_SIZE, HEAL_TIMEOUT, require_condition
from faulty_disk import FAIL_READS, NO_FAULT, move_store_to_faulty_device

SERVERS = ["storage-1", "storage-2", "storage-3"]
BLOCK_COUNT = 8192
OUTAGE_DURATION = 3

pytestmark = pytest.mark.loop_device


def write_volume(cluster):
    """Creates volume v. Returns a client and the content."""
    require_condition(cluster.wait_for_health(), "the cluster is not healthy")
    cluster.run_command("volume", "create", "v", "--size", "1G")
    client = cluster.connect_client("v")
    content = os.urandom(BLOCK_COUNT * BLOCK_SIZE)
    for block in range(0, BLOCK_COUNT, 256):
        client.write_data(content[block * BLOCK_SIZE:(block + 256) * BLOCK_SIZE], block)
    time.sleep(2)
    return client, content


@pytest.mark.parametrize("map_memory, faulty_count", [
    pytest.param("64M", 3, id="control_cached_pages"),
    pytest.param("16K", 2, id="control_two_disks"),
    pytest.param("16K", 3, id="trigger"),
])
def test_data_survives_transient_read_errors(start_cluster, map_memory, faulty_count):
    """A map page that is unreadable for some seconds returns with the blocks that it maps.

    `map_memory` keeps the pages out of the cache, as in a large store or after 10 s without I/O.
    """
    cluster = start_cluster(settings=[f"storage.map_memory={map_memory}", "failure_timeout=30s"])
    faults = {server: move_store_to_faulty_device(cluster, server) for server in SERVERS}
    client, content = write_volume(cluster)

    for server in cluster.get_chain("v")[-faulty_count:]:
        faults[server].value = FAIL_READS
    end_time = time.monotonic() + OUTAGE_DURATION
    client.read_data(1000)  # May fail.
    time.sleep(max(0, end_time - time.monotonic()))
    for fault in faults.values():
        fault.value = NO_FAULT

    time.sleep(10)
    assert cluster.wait_for_health(), cluster.run_process("status").stdout
    cluster.kill(*SERVERS)
    cluster.start(*SERVERS)
    cluster.wait_for_health(20)
    is_content_correct = client.read_data(0, BLOCK_COUNT) == content
    assert is_content_correct, f"the data is not returned:\n{cluster.run_process('status').stdout}"


@pytest.mark.parametrize("fault_kind, buffered_io", [
    pytest.param(NO_FAULT, "false", id="control"),
    pytest.param(FAIL_READS, "false", id="trigger"),
    pytest.param(FAIL_READS, "true", id="trigger_buffered"),
])
def test_unreadable_disk_is_not_counted_as_copy(start_cluster, fault_kind, buffered_io):
    """A disk that fails every read is reported or replaced, although it accepts repairs."""
    cluster = start_cluster(server_count=4, settings=[f"storage.buffered_io={buffered_io}"])
    faults = {server: move_store_to_faulty_device(cluster, server)
              for server in [*SERVERS, "storage-4"]}
    client, content = write_volume(cluster)
    tail = cluster.get_chain("v")[-1]
    faults[tail].value = fault_kind
    with open(cluster.get_store_path(tail), "rb") as store:
        os.posix_fadvise(store.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    end_time = time.monotonic() + HEAL_TIMEOUT
    while time.monotonic() < end_time:
        assert client.read_data(0, 64) == content[:64 * BLOCK_SIZE]
        time.sleep(2)

    status = cluster.run_process("status").stdout
    is_counted = tail in cluster.get_chain("v") and "OK" in status.splitlines()[0]
    assert is_counted == (fault_kind == NO_FAULT), f"tail={tail} after {HEAL_TIMEOUT} s:\n{status}"
