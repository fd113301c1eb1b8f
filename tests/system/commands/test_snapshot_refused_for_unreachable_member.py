"""An idle volume takes a snapshot while a member is down that the leader has never heard."""
import os

import pytest

from admin_api import AdminApi
from harness import BLOCK_SIZE, HEAL_TIMEOUT, require_condition, wait_until


def get_leader(cluster):
    result = cluster.run_process("status", "--json")
    return cluster.get_status()["config"]["leader"] if result.returncode == 0 else None


@pytest.mark.parametrize("kills_leader", [True, False], ids=["new_leader", "control"])
def test_idle_volume_is_snapshotted_with_one_server_down(start_cluster, kills_leader):
    cluster = start_cluster(4)
    cluster.create_volume("v", "1M")
    with cluster.connect("v") as guest:
        guest.pwrite(data := os.urandom(BLOCK_SIZE), 0)
    require_condition(cluster.wait_for_health(), "not healthy before the failure")
    leader = get_leader(cluster)
    cluster.kill(cluster.get_chain("v")[-1], *([leader] if kills_leader else []))
    if kills_leader:
        require_condition(
            wait_until(lambda: get_leader(cluster) not in (None, leader), HEAL_TIMEOUT),
            "no new config leader")
    # The command may print the answer of a follower, so the message includes the leader's.
    assert wait_until(lambda: cluster.try_command("snapshot", "create", "v@nightly"), 30), (
        AdminApi(cluster).send("POST", "/v1/volumes/v/snapshots", {"snapshot": "nightly"}).text
        + cluster.explain_volume("v"))
    with cluster.connect("v@nightly") as reader:
        assert reader.pread(BLOCK_SIZE, 0) == data
