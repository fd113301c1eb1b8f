"""More than 64 flattenings can stop each other for good, and keep the recovery budget.

Promise: a flattening finishes with the bandwidth that repairs leave.

What goes wrong: 70 clones are flattened from the newest to the oldest. All progress ends on an
idle cluster, and `status` blames a lack of bandwidth, until the config leader changes.

Cause: Flattener::advance_volumes (src/config/snapshots/flattener.cc) visits only the 64 lowest
ids, and only a visit releases a reservation. The first clones hold the reservations, and leave
that window when lower ids start, which then wait for bandwidth.
"""
import os
import time

import pytest

from cluster import MIB
from harness import wait_until
from volume_support import write_volume

CLONE_COUNT = 70


def get_used_bytes(cluster):
    return sum(volume["used_bytes"] for volume in cluster.run_json("volume", "list"))


@pytest.mark.open_bug("newest_first")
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
