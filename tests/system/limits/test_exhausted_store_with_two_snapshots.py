"""A store that version 0.3.0 has filled with map pages is writable once no snapshot is left."""
import os
import random

import pytest

from harness import BLOCK_SIZE, CATENA_0_3_0_BINARY, CATENA_BINARY, require_condition, wait_until

VOLUME_BLOCK_COUNT = 100 << 18
MAX_TRIM_COUNT = 2_000_000
MAX_TRIMS_IN_FLIGHT = 200
MERGE_TIMEOUT = 30


def count_store_failures(cluster):
    return sum("block map area" in path.read_text()
               for path in cluster.directory.glob("logs/storage-*.log"))


def trim_until_stores_fail(cluster, handle, generator):
    for _ in range(MAX_TRIM_COUNT):
        handle.aio_trim(512, generator.randrange(VOLUME_BLOCK_COUNT) * BLOCK_SIZE, lambda error: 1)
        while handle.aio_in_flight() > MAX_TRIMS_IN_FLIGHT:
            if not handle.poll(1000) and count_store_failures(cluster) >= 2:
                return
    require_condition(False, "the stores have not failed")


@pytest.mark.open_bug("newest_first")
@pytest.mark.parametrize("deleted_names", ["ba", "ab"], ids=["newest_first", "oldest_first"])
def test_deletion_of_all_snapshots_frees_the_store(start_cluster, deleted_names):
    generator = random.Random(1)
    cluster = start_cluster(capacity="4M", binary=CATENA_0_3_0_BINARY)
    cluster.run_command("volume", "create", "v", "--size", "100G")
    client = cluster.connect_client("v")
    for name in sorted(deleted_names):
        for _ in range(200):
            client.write_data(os.urandom(BLOCK_SIZE), generator.randrange(VOLUME_BLOCK_COUNT))
        cluster.run_command("snapshot", "create", f"v@{name}")
    trim_until_stores_fail(cluster, client.handle, generator)
    # A replica that has missed trims cannot catch up before the deletion, so health must wait.
    cluster.stop("gateway-1", "gateway-2")
    cluster.down()
    cluster.binary = CATENA_BINARY
    cluster.up()

    def has_free_space():
        return cluster.get_status()["space"]["lowest_free_fraction"] > 0.1

    for name in deleted_names:
        cluster.run_command("snapshot", "delete", f"v@{name}")
        is_freed = wait_until(has_free_space, MERGE_TIMEOUT if name == deleted_names[-1] else 5)

    assert is_freed, cluster.run_process("status").stdout
