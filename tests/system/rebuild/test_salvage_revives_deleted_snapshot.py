"""A salvage lists a deleted snapshot again, with data that the snapshot never held.

Promise: a snapshot has every write acknowledged before it, or it is `lost`.

What goes wrong: a former member at the limit of 64 gaps has missed the write of B before snapshot
`s`, and the deletion of `s`. It is backfilled while retained, and the others are lost before it
rejoins. After the salvage `s` is `available`, and reads A. The test stops the config service
during the backfill, which widens the window before the rejoin.

Cause: the source has merged the layer of `s` and no longer has B, yet the backfill closes that gap
(src/chain/backfill.cc). `plan_salvage` (src/config/chains/salvage.cc) marks snapshots as lost only
from the first remaining gap.
"""
import mmap
import os
import signal
import time

import pytest

from cluster import MIB
from harness import (BLOCK_SIZE, CONFIG_NODES, HEAL_TIMEOUT, make_block, require_condition,
                     wait_until)
from metadata_support import require_server_count

MAX_GAP_COUNT = 64
CONFIG_REPLICAS = [node for node in CONFIG_NODES if node.startswith("config")]
MARKER = b"end of first gap" * (BLOCK_SIZE // 16)


def start_member(cluster, server):
    cluster.start(server)
    require_condition(wait_until(lambda: server in cluster.get_chain("v"), HEAL_TIMEOUT, 0.05),
                      f"{server=} has not rejoined")


def has_block(cluster, server, block):
    with open(cluster.get_store_path(server), "r+b") as file, mmap.mmap(file.fileno(), 0) as store:
        return store.find(block) >= 0


@pytest.mark.parametrize("is_deleted", [True, False], ids=["deleted", "control"])
def test_snapshot_has_its_data_or_is_unavailable(start_cluster, is_deleted):
    cluster = start_cluster(server_count=3, capacity="32M", settings=[
        "max_poll_duration=0", "recovery.rebalance=false", "recovery.server_bandwidth=2M"])
    cluster.run_command("volume", "create", "v", "--size", "16M")
    *lost_members, former_member = cluster.get_chain("v")
    client = cluster.connect_client("v")
    client.write_data(make_block("A"), 0)
    cluster.run_command("recovery", "pause")
    cluster.stop(former_member)
    client.write_data(make_block("B"), 0)
    first_block = os.urandom(BLOCK_SIZE)
    client.write_data(first_block + os.urandom(2 * MIB) + MARKER, 1000)
    start_member(cluster, former_member)
    cluster.run_command("snapshot", "create", "v@s")
    for gap_count in range(2, MAX_GAP_COUNT + 1):
        client.write_data(make_block("D"), 1)
        cluster.stop(former_member)
        client.write_data(make_block("E"), gap_count)
        if gap_count % 4 == 0:  # A new leader resets the penalties, which shortens the test.
            cluster.kill(*CONFIG_REPLICAS)
            cluster.start(*CONFIG_REPLICAS)
        start_member(cluster, former_member)
    cluster.stop(former_member)
    client.write_data(make_block("C"), 0)
    client.close_connection()
    if is_deleted:
        cluster.run_command("snapshot", "delete", "v@s")
    time.sleep(2)
    cluster.start(former_member)
    process_ids = [node["pid"] for node in cluster.ps("config")]
    cluster.run_command("recovery", "resume")
    require_condition(wait_until(lambda: has_block(cluster, former_member, first_block),
                                 HEAL_TIMEOUT, 0.01), "the backfill has not started")
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL)
    cluster.kill(*CONFIG_REPLICAS)
    require_condition(wait_until(lambda: has_block(cluster, former_member, MARKER), 10),
                      "the backfill has not closed the first gap")
    time.sleep(1)
    cluster.kill(*lost_members)
    cluster.start(*CONFIG_REPLICAS)
    for server in lost_members:
        cluster.get_store_path(server).unlink()
    cluster.start(*lost_members)
    require_server_count(cluster, 3)

    def try_salvage():
        result = cluster.run_process("volume", "salvage", "v", "--accept-loss", "--force")
        return "is salvaged" in result.stdout

    require_condition(wait_until(try_salvage, HEAL_TIMEOUT), cluster.explain_volume("v"))
    states = [entry["state"] for entry in cluster.run_json("snapshot", "list", "v")]
    if states == ["available"]:
        with cluster.connect("v@s") as handle:
            assert handle.pread(BLOCK_SIZE, 0)[:1] == b"B"
