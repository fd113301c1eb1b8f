"""`volume delete` without --force refuses a volume that a running VM has attached."""
import time

import pytest


@pytest.mark.parametrize("is_leader_restarted", [True, False], ids=["new_leader", "control"])
def test_attached_volume_needs_force_during_outage(start_cluster, is_leader_restarted):
    """Attachments are only in the leader's memory. A new leader that hears neither the gateway nor
    a member must not take the volume for detached."""
    cluster = start_cluster(server_count=7)
    cluster.run_command("volume", "create", "v", "--size", "4M")
    cluster.start_vm("v").write_block("A")
    time.sleep(2)
    cluster.kill("gateway-1", *cluster.get_chain("v"))
    if is_leader_restarted:
        leader = cluster.run_json("status")["config"]["leader"]
        cluster.kill(leader)
        cluster.start(leader)
    assert not cluster.try_command("volume", "delete", "v")
