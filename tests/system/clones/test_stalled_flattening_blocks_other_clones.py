"""Clones of an unreachable image do not keep a healthy clone from being flattened."""
import time

import pytest

from harness import make_block, wait_until
from limit_support import restrict_placement

SERVERS = [f"storage-{index}" for index in range(1, 10)]


def create_image(cluster, name):
    cluster.run_command("volume", "create", name, "--size", "16M")
    cluster.connect_client(name).write_data(make_block("a"), 0)
    cluster.run_command("snapshot", "create", f"{name}@base")


@pytest.mark.parametrize("stalled_clone_count, healthy_servers", [
    pytest.param(63, SERVERS[6:], id="control_other_servers"),
    pytest.param(64, SERVERS[6:], id="other_servers"),
    pytest.param(1, SERVERS[3:6], id="control_same_servers"),
    pytest.param(4, SERVERS[3:6], id="same_servers")])
def test_healthy_clone_is_flattened(start_cluster, stalled_clone_count, healthy_servers):
    cluster = start_cluster(len(SERVERS))
    with restrict_placement(cluster, SERVERS[:3]):
        create_image(cluster, "unreachable")
    with restrict_placement(cluster, SERVERS[3:6]):
        cluster.run_command("volume", "clone", "unreachable@base", "stalled",
                            "--count", stalled_clone_count)
    with restrict_placement(cluster, healthy_servers):
        create_image(cluster, "image")
        cluster.run_command("volume", "clone", "image@base", "healthy")
    cluster.kill(*SERVERS[:3])
    time.sleep(2)
    for index in range(stalled_clone_count):
        cluster.run_command("volume", "flatten", f"stalled{index}")

    cluster.run_command("volume", "flatten", "healthy")

    assert wait_until(lambda: not cluster.run_json("volume", "show", "healthy")["parent"], 30), (
        cluster.run_command("status"))
