"""A damaged map page on a server that is 98% full is repaired although the server restarts first.

`map_memory` keeps the pages out of the cache, as in a large or an idle store.
"""
import time

import pytest

from disk_support import find_map_pages, flip_bit
from harness import HEAL_TIMEOUT, make_block, require_condition, wait_until

SERVERS = ["storage-1", "storage-2", "storage-3"]
BLOCK_COUNT = 16064
WRITE_BLOCK_COUNT = 64
DAMAGED_BLOCK = 1000


def count_damaged_volumes(cluster):
    return cluster.get_status()["volumes"]["with_damaged_copies"]


@pytest.mark.parametrize("has_checkpoint, leaves_chain", [(False, False), (True, True)],
                         ids=["page_after_the_checkpoint", "rejoin"])
def test_page_is_repaired_without_free_space(start_cluster, has_checkpoint, leaves_chain):
    cluster = start_cluster(settings=["recovery.scrub_interval=0", "failure_timeout=5s",
                                      "storage.map_memory=16K"])
    cluster.run_command("volume", "create", "v", "--size", "1G")
    client = cluster.connect_client("v")
    for block in range(0, BLOCK_COUNT, WRITE_BLOCK_COUNT):
        client.write_data(make_block("A") * WRITE_BLOCK_COUNT, block)
    time.sleep(1)
    if has_checkpoint:  # A scrub makes each store write a complete checkpoint.
        cluster.run_command("recovery", "set", "recovery.scrub_interval", "1s")
        time.sleep(3)
        cluster.run_command("recovery", "set", "recovery.scrub_interval", "0")
        time.sleep(2)
    server = cluster.get_chain("v")[0]
    path = cluster.get_store_path(server)
    for offset in find_map_pages(path, DAMAGED_BLOCK):
        flip_bit(path, offset + 8)
    cluster.run_command("recovery", "pause")
    client.write_data(make_block("B"), DAMAGED_BLOCK)  # The server loads the page.
    require_condition(wait_until(lambda: count_damaged_volumes(cluster), HEAL_TIMEOUT), "no damage")
    time.sleep(1)

    if leaves_chain:
        cluster.stop(server)
        require_condition(client.read_data(0) and server not in cluster.get_chain("v"), "no change")
        cluster.start(server)
    else:
        cluster.kill(*SERVERS)
        cluster.start(*SERVERS)
    cluster.run_command("recovery", "resume")

    require_condition(client.read_data(0), "the volume does not serve reads")
    time.sleep(3)  # Until the server has reported its damage again.
    wait_until(lambda: not count_damaged_volumes(cluster) and server in cluster.get_chain("v"),
               HEAL_TIMEOUT)
    status = cluster.run_process("status").stdout + cluster.explain_volume("v")
    cluster.stop(*SERVERS)
    report = cluster.check_store(server)
    assert (report["used_blocks"], report["lost_ranges"]) == (BLOCK_COUNT, 0), status
