"""Drains of failed servers, crash loops and the heal deadline."""
import subprocess
import time

import pytest

from harness import make_block, wait_until


def create_volumes(cluster, count):
    cluster.run_command("volume", "create", "v", "--count", count, "--size", "1M")
    for index in range(count):
        with cluster.connect(f"v{index}") as handle:
            handle.pwrite(b"a" * (1 << 20), 0)


@pytest.mark.parametrize("is_deleted", [True, False], ids=["deleted_volume", "control"])
def test_drain_of_dead_server_ends(start_cluster, is_deleted):
    cluster = start_cluster(4)
    create_volumes(cluster, 4)
    server = cluster.get_chain("v0")[0]
    cluster.kill(server)
    if is_deleted:
        cluster.run_command("volume", "delete", "v0", "--force")
    try:
        cluster.run_process("server", "drain", server, "--wait", timeout=30)
    except subprocess.TimeoutExpired:
        raise AssertionError(cluster.run_command("status") + cluster.run_command("server", "list"))


@pytest.mark.parametrize("is_maintained", [True, False], ids=["maintenance", "control"])
def test_copy_of_single_copy_volume_has_deadline(start_cluster, is_maintained):
    cluster = start_cluster(6, settings=["recovery.zone_bandwidth=32K"])
    create_volumes(cluster, 1)
    first, second, _ = cluster.get_chain("v0")
    if is_maintained:
        cluster.run_command("server", "maintenance", first)
    cluster.stop(first)
    time.sleep(2)
    cluster.kill(second)
    cluster.run_command("server", "remove", second)
    time.sleep(8)
    assert wait_until(lambda: "Healed by" in cluster.run_process("status").stdout, 10)


@pytest.mark.parametrize("is_restarted", [True, False], ids=["crash_at_rejoin", "control"])
def test_server_that_crashes_in_its_catch_up_is_replaced(start_cluster, is_restarted):
    """The server stays up while it is idle, and crashes whenever it has joined the chain."""
    cluster = start_cluster(5, settings=["recovery.replace_delay=25s",
                                         "recovery.server_bandwidth=2M"])
    cluster.run_command("volume", "create", "v", "--size", "16M")
    client = cluster.connect_client("v")
    client.write_blocks("a", 0, 4)
    server = cluster.get_chain("v")[2]
    cluster.kill(server)
    for index in range(16):
        client.write_data(make_block("b") * 256, index * 256)
    if is_restarted:
        cluster.start(server)
    start_time = time.monotonic()
    crash_times = []
    while time.monotonic() < start_time + 100:
        volume = cluster.run_json("volume", "show", "v")
        if volume["copy_count"] == 3:
            return
        if server in str(volume["chain"]):
            cluster.kill(server)
            crash_times.append(round(time.monotonic() - start_time))
            client.write_blocks("c", 0, 1)
            time.sleep(1)
            cluster.start(server)
        time.sleep(0.05)
    raise AssertionError(f"crash_times={crash_times}\n" + cluster.run_command("status"))
