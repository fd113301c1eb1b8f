"""A scrub finishes although the oldest snapshot is deleted more often than it takes."""
import os
import time

import pytest

from harness import BLOCK_SIZE, require_condition

DATA_BLOCKS = 2048  # 8 MiB, which take 8 s to scrub.
SCRUB_INTERVAL = 15
ROTATION_PERIOD = 3
KEPT_SNAPSHOT_COUNT = 3
DURATION = 5 * SCRUB_INTERVAL
MARKED_BLOCK = b"MARK" * (BLOCK_SIZE // 4)


def damage_marked_block(store_path):
    with open(store_path, "r+b", buffering=0) as store:
        offset = store.read().rfind(MARKED_BLOCK)
        require_condition(offset > 0, f"{store_path} does not contain the block")
        os.pwrite(store.fileno(), b"flip", offset + 64)


@pytest.mark.parametrize("deletes_snapshots", [False, True], ids=["control", "trigger"])
def test_scrub_repairs_block(start_cluster, deletes_snapshots):
    cluster = start_cluster(settings=["recovery.server_bandwidth=10M", "recovery.scrub_interval=0"])
    cluster.run_command("volume", "create", "v", "--size", "1G")
    client = cluster.connect_client("v")
    client.write_data(os.urandom(DATA_BLOCKS * BLOCK_SIZE), 0)
    client.write_data(MARKED_BLOCK, DATA_BLOCKS)
    for index in range(KEPT_SNAPSHOT_COUNT):
        cluster.run_command("snapshot", "create", f"v@s{index}")
    time.sleep(1)
    damage_marked_block(cluster.get_store_path("storage-1"))
    cluster.run_command("recovery", "set", "recovery.scrub_interval", f"{SCRUB_INTERVAL}s")

    for index in range(DURATION // ROTATION_PERIOD):
        time.sleep(ROTATION_PERIOD)
        client.write_blocks("A", index, 1)
        cluster.run_command("snapshot", "create", f"v@s{index + KEPT_SNAPSHOT_COUNT}")
        if deletes_snapshots:
            cluster.run_command("snapshot", "delete", f"v@s{index}")
        if MARKED_BLOCK in cluster.get_store_path("storage-1").read_bytes():
            time.sleep(1)
            break

    status = cluster.run_process("status").stdout
    cluster.stop("storage-1")
    report = cluster.check_store("storage-1")
    assert report["damaged_blocks"] == 0, f"after up to {DURATION} s: report={report}\n{status}"
