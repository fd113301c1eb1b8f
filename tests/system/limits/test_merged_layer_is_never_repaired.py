"""Damaged map pages of two layers are repaired without free space after their layers merge."""
import time

import pytest

from disk_support import find_map_pages, flip_bit
from harness import make_block, require_condition, wait_until

SERVERS = ["storage-1", "storage-2", "storage-3"]
DAMAGED_SERVER = "storage-3"
BLOCK_COUNT = 3968  # For each of two volumes, which fill 97% of the capacity.
WRITE_BLOCK_COUNT = 64
LOWER_BLOCK, UPPER_BLOCK = 1000, 10000  # The latter is the only block above the snapshot.
REPAIR_TIMEOUT = 20


def fill_range(client, first_block):
    for block in range(first_block, first_block + BLOCK_COUNT, WRITE_BLOCK_COUNT):
        client.write_data(make_block("L") * WRITE_BLOCK_COUNT, block)


@pytest.mark.parametrize("deletes_snapshot", [False, True], ids=["control", "trigger"])
def test_damaged_pages_are_repaired_without_free_space(start_cluster, deletes_snapshot):
    cluster = start_cluster(capacity="32M", settings=["recovery.scrub_interval=0",
                                                      "failure_timeout=5s"])
    for volume in ("v", "filler"):
        cluster.run_command("volume", "create", volume, "--size", "1G")
    client = cluster.connect_client("v")
    fill_range(client, 0)
    cluster.run_command("snapshot", "create", "v@s")
    client.write_data(make_block("U"), UPPER_BLOCK)
    fill_range(cluster.connect_client("filler"), 2 * UPPER_BLOCK)
    time.sleep(1)

    # A scrub makes each store write its map pages and a checkpoint.
    path = cluster.get_store_path(DAMAGED_SERVER)
    cluster.run_command("recovery", "set", "recovery.scrub_interval", "1s")
    require_condition(wait_until(lambda: find_map_pages(path, UPPER_BLOCK), 30), "no map page")
    cluster.run_command("recovery", "set", "recovery.scrub_interval", "0")
    time.sleep(2)
    cluster.kill(*SERVERS)
    for offset in find_map_pages(path, LOWER_BLOCK) + find_map_pages(path, UPPER_BLOCK):
        flip_bit(path, offset + 8)
    require_condition(cluster.check_store(DAMAGED_SERVER)["damaged_pages"] == 2, "no damage")
    # The pause keeps the order of events the same in each run.
    cluster.run_command("recovery", "pause")
    cluster.start(*SERVERS)
    require_condition(client.read_data(UPPER_BLOCK + 1), "the volume does not serve reads")

    if deletes_snapshot:
        cluster.run_command("snapshot", "delete", "v@s")
    cluster.run_command("recovery", "resume")
    cluster.run_command("recovery", "set", "recovery.scrub_interval", "5s")
    time.sleep(REPAIR_TIMEOUT)
    status = cluster.run_process("status").stdout
    require_condition(DAMAGED_SERVER in cluster.get_chain("v"), f"not a member:\n{status}")
    cluster.kill(*SERVERS)
    report = cluster.check_store(DAMAGED_SERVER)
    assert (report["used_blocks"], report["lost_ranges"]) == (2 * BLOCK_COUNT + 1, 0), status
