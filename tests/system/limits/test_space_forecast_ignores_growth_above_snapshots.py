"""Replicas move off a server in time when overwrites after a snapshot fill it.

The control writes the same bytes at the same rate to new blocks of volumes without snapshots.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import BLOCK_SIZE
from limit_support import create_snapshots, restrict_placement

VOLUME_COUNT = 10
CHUNK_BLOCK_COUNT = 64
CHUNK_COUNT = 128  # 32 MiB
WRITE_INTERVAL = 0.14  # All volumes together write 18 MiB/s.
GROWTH_DECAY_SECONDS = 20


@pytest.mark.parametrize("has_snapshots", [pytest.param(False, id="control"),
                                           pytest.param(True, id="snapshots")])
def test_moves_keep_up_with_the_tenants(start_cluster, has_snapshots):
    cluster = start_cluster(9, "512M", ["recovery.server_bandwidth=40M",
                                        "recovery.rebalance=false"])
    volumes = [f"v{index}" for index in range(VOLUME_COUNT)]
    chunk = os.urandom(CHUNK_BLOCK_COUNT * BLOCK_SIZE)
    with restrict_placement(cluster, ["storage-1", "storage-2", "storage-3"]):
        cluster.run_command("volume", "create", "v", "--count", VOLUME_COUNT,
                            "--size", "32M" if has_snapshots else "64M")
        clients = [cluster.connect_client(volume) for volume in volumes]
        for client in clients:
            for index in range(CHUNK_COUNT):
                client.write_data(chunk, index * CHUNK_BLOCK_COUNT)
        if has_snapshots:
            create_snapshots(cluster, volumes, ["nightly"])
        time.sleep(GROWTH_DECAY_SECONDS)
    first_chunk = 0 if has_snapshots else CHUNK_COUNT

    def write_chunks(client):
        start_time = time.monotonic()
        latencies = []
        for index in range(CHUNK_COUNT):
            time.sleep(max(0, start_time + index * WRITE_INTERVAL - time.monotonic()))
            write_time = time.monotonic()
            client.write_data(chunk, (first_chunk + index) * CHUNK_BLOCK_COUNT)
            latencies.append(time.monotonic() - write_time)
        return max(latencies)

    lowest_free_fraction = 1
    with ThreadPoolExecutor(VOLUME_COUNT) as executor:
        writers = [executor.submit(write_chunks, client) for client in clients]
        while not all(writer.done() for writer in writers):
            lowest_free_fraction = min(lowest_free_fraction,
                                       cluster.get_status()["space"]["lowest_free_fraction"])
            time.sleep(0.2)
    longest_write = max(writer.result() for writer in writers)

    assert lowest_free_fraction > 0.01 or longest_write < 1, (
        f"lowest_free_fraction={lowest_free_fraction:.4f} longest_write={longest_write:.1f} s")
