"""A flattening waits for servers of 0.3.0, which would let its late steps use the 5% reserve."""
import time

from harness import CATENA_0_3_0_BINARY, CATENA_BINARY, CONFIG_NODES, require_condition, wait_until
from volume_support import fill_blocks

CLONE_COUNT = 30
PARENT_BLOCK_COUNT = 1536
SERVERS = ["storage-1", "storage-2", "storage-3"]
FILL_TIMEOUT = 60
PAUSE_SECONDS = 15
SETTLE_SECONDS = 8
HIGH_USAGE_FREE_FRACTION = 0.15
RESERVE_FRACTION = 0.05


def get_free_fraction(cluster):
    return cluster.get_status()["space"]["lowest_free_fraction"]


def test_flattening_leaves_the_reserve(start_cluster):
    cluster = start_cluster(settings=["gateway.thread_count=1"], binary=CATENA_0_3_0_BINARY)
    cluster.binary = CATENA_BINARY
    nodes = [*CONFIG_NODES, "gateway-1", "gateway-2"]
    cluster.stop(*nodes)
    cluster.start(*nodes)
    require_condition(cluster.wait_for_health(), f"not healthy after the upgrade of {nodes}")
    cluster.create_volume("parent", "8M")
    fill_blocks(cluster, "parent", "P", PARENT_BLOCK_COUNT)
    cluster.run_command("snapshot", "create", "parent@base")
    cluster.run_command("volume", "clone", "parent@base", "clone", "--count", CLONE_COUNT)
    cluster.run_command("recovery", "pause")  # Lets all flattenings start together.
    for index in range(CLONE_COUNT):
        cluster.run_command("volume", "flatten", f"clone{index}")
    time.sleep(3)

    cluster.pause("gateway-1")
    cluster.run_command("recovery", "resume")
    time.sleep(PAUSE_SECONDS)
    cluster.resume("gateway-1")
    time.sleep(SETTLE_SECONDS)

    assert get_free_fraction(cluster) >= RESERVE_FRACTION, cluster.run_command("server", "list")
    assert wait_until(lambda: any("has not been upgraded" in problem["reason"]
                                  for problem in cluster.get_status()["problems"]), FILL_TIMEOUT)

    cluster.stop(*SERVERS)
    cluster.start(*SERVERS)
    assert cluster.wait_for_health()
    assert wait_until(lambda: get_free_fraction(cluster) < HIGH_USAGE_FREE_FRACTION, FILL_TIMEOUT)
