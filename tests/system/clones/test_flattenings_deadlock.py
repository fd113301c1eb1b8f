"""70 flattenings make progress in whichever order they are started."""
import os
import time

import pytest

from cluster import MIB
from harness import wait_until
from volume_support import write_volume

CLONE_COUNT = 70


def get_used_bytes(cluster):
    return sum(volume["used_bytes"] for volume in cluster.run_json("volume", "list"))


@pytest.mark.parametrize("is_descending", [True, False], ids=["newest_first", "control"])
def test_flattenings_progress(start_cluster, is_descending):
    cluster = start_cluster(capacity="1G", settings=["recovery.server_bandwidth=2M"])
    cluster.run_command("volume", "create", "base", "--size", "8M")
    write_volume(cluster, "base", os.urandom(8 * MIB))
    cluster.run_command("snapshot", "create", "base@s")
    cluster.run_command("volume", "clone", "base@s", "web", "--count", CLONE_COUNT)
    clones = [volume for volume in cluster.run_json("volume", "list") if volume["name"] != "base"]
    for clone in sorted(clones, key=lambda volume: int(volume["id"]), reverse=is_descending):
        cluster.run_command("volume", "flatten", clone["name"])
    time.sleep(8)
    used_bytes = get_used_bytes(cluster)
    assert wait_until(lambda: get_used_bytes(cluster) > used_bytes, 25, interval=1), (
        f"no progress from {used_bytes=}\n{cluster.run_process('status').stdout}")
