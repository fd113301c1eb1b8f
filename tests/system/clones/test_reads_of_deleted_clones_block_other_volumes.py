"""Reads that deleted clones have left at a stalled parent make a healthy volume's large reads hang.

Promise: one volume's memory use never delays another volume or tenant, and volumes untouched by
a fault keep their latency.

What goes wrong: the parent's servers are down, and two clones have large reads waiting for it.
Their machines are killed and the clones are deleted. Within a minute, each large request of a
healthy volume on that gateway thread hangs, until the parent's chain works again.

Cause: a ViewReader does not cancel the parent's requests when it is destroyed, and their
completions keep the clients' reservations. Other volumes get around an exhausted pool only if
VolumeClient::has_delayed_volume (src/gateway/volume_client.cc) finds its holder, but
Gateway::evict_unused_volumes has removed the clones' VolumeClients with their `tracked_waits_`. A
third clone keeps the ParentReader, and so those requests.
"""
import time

import pytest

from clone_support import create_parent
from cluster import MIB
from harness import BLOCK_SIZE, HELD_REQUEST_TIMEOUT, require_condition, wait_until

SERVER_COUNT = 6
EVICTION_SECONDS = 63  # Gateways evict unused volumes once a minute.
BUSY_CLONES = ["clone0", "clone1"]


@pytest.mark.open_bug("deleted")
@pytest.mark.parametrize("are_clones_deleted", [True, False], ids=["deleted", "control"])
def test_large_read_of_healthy_volume_completes(start_cluster, are_clones_deleted):
    cluster = start_cluster(SERVER_COUNT, settings=["gateway.thread_count=1"])
    create_parent(cluster, "32M")
    parent_servers = cluster.get_chain("parent")
    for server in parent_servers:
        cluster.run_command("server", "maintenance", server)
    cluster.run_command("volume", "clone", "parent@base", "clone", "--count", 3)
    cluster.run_command("volume", "create", "healthy", "--size", "32M")
    for volume in [*BUSY_CLONES, "clone2", "healthy"]:
        require_condition(set(cluster.get_chain(volume)).isdisjoint(parent_servers),
                          f"volume={volume} shares a server with the parent")
    machines = {volume: cluster.start_vm(volume) for volume in [*BUSY_CLONES, "clone2"]}
    require_condition(all(machine.read_character() == "P" for machine in machines.values()),
                      "cannot read a clone")

    cluster.kill(*parent_servers)
    for volume in BUSY_CLONES:
        machines[volume].send_command("read 0 32M")
    require_condition(
        wait_until(lambda: cluster.get_metric("gateway-1", "gateway_request_memory_bytes")
                   >= 64 * MIB, HELD_REQUEST_TIMEOUT), "the gateway has not admitted the reads")
    for volume in BUSY_CLONES:
        machines[volume].kill_process()
        if are_clones_deleted:
            cluster.run_command("volume", "delete", volume, "--force")
    time.sleep(EVICTION_SECONDS)

    assert cluster.connect_client("healthy").read_data(0, 8 * MIB // BLOCK_SIZE) is not None
