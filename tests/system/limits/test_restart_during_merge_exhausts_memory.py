"""A server that restarts while 128 layers merge under writes needs bounded memory."""
import concurrent.futures
import os
import re
import threading
import time
from pathlib import Path

import pytest

from harness import HEAL_TIMEOUT, require_condition

MIB = 1 << 20
SNAPSHOT_COUNT = 128
DATA_MIB = 900  # Beside a guest, the merge of these takes 23 s.
OVERWRITTEN_MIB = 500
MAX_MEMORY_MIB = 256 + 64 + 20  # Waiting requests, the minimum for the maps, and an idle server.


def write_range(client, size_mib):
    data = os.urandom(4 * MIB)
    for offset in range(0, size_mib * MIB, len(data)):
        client.handle.pwrite(data, offset)


def write_slowly(client, stop_event):
    for _ in range(10_000):
        if stop_event.wait(0.01):
            return
        client.write_blocks("B", 1 << 20, 1)


def get_peak_memory_mib(cluster, server):
    status = Path(f"/proc/{cluster.get_node(server)['pid']}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+) kB", status)[1]) // 1024


@pytest.mark.parametrize("is_merging", [False, True], ids=["control", "trigger"])
def test_restart_needs_little_memory(start_cluster, is_merging):
    cluster = start_cluster(capacity="2G", settings=[
        "storage.sparse_file=true", "failure_timeout=3s", "recovery.scrub_interval=0"])
    cluster.run_command("volume", "create", "v", "--size", "10G")
    client = cluster.connect_client("v")
    cluster.run_command("snapshot", "create", "v@s0")
    write_range(client, DATA_MIB)
    for index in range(1, SNAPSHOT_COUNT):
        cluster.run_command("snapshot", "create", f"v@s{index}")
        client.write_blocks("A", index, 1)
    # The start of a scrub writes a checkpoint, as any long-running store has done.
    cluster.run_command("recovery", "set", "recovery.scrub_interval", "1s")
    time.sleep(3)
    cluster.run_command("recovery", "set", "recovery.scrub_interval", "0")

    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        try:
            writer = executor.submit(write_slowly, cluster.connect_client("v"), stop_event)
            cluster.run_command("snapshot", "delete", "v@s0")
            list(executor.map(lambda name: cluster.run_command("snapshot", "delete", name),
                              [f"v@s{index}" for index in range(1, SNAPSHOT_COUNT)]))
            if not is_merging:  # An idle server merges at once.
                stop_event.set()
                time.sleep(5)
            write_range(client, OVERWRITTEN_MIB)
            cluster.kill("storage-1")
        finally:
            stop_event.set()
        writer.result()

    cluster.start("storage-1")
    require_condition(cluster.wait_for_health(2 * HEAL_TIMEOUT), "not healthy after the restart")
    assert get_peak_memory_mib(cluster, "storage-1") <= MAX_MEMORY_MIB
