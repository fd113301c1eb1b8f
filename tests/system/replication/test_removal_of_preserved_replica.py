"""`server remove` needs `--force` for a preserved replica, the only copy of some writes."""
import pytest

from harness import CONFIG_NODES, require_condition
from metadata_support import (BLOCK_COUNT, fill_volume, has_problem, read_characters,
                              require_status)
from test_old_disks import restore_old_image, wait_for_advice, write_two_versions


def make_preserved_replica(cluster):
    """Returns a member of volume v, and the server that alone has its writes of "B"."""
    *old_members, skipped_member = chain = write_two_versions(cluster, has_config_outage=True)
    cluster.kill(*chain, "gateway-1", "gateway-2")
    for server in old_members:
        restore_old_image(cluster, server)
    cluster.start(*CONFIG_NODES, *old_members, "gateway-1", "gateway-2")
    wait_for_advice(cluster, f"server skip {skipped_member}")
    cluster.run_command("server", "skip", skipped_member)
    require_condition(read_characters(cluster, "v") == "A" * BLOCK_COUNT, "v has not resumed")
    fill_volume(cluster, "v", "C")
    cluster.start(skipped_member)
    require_status(cluster, lambda status: has_problem(status, "replica_preserved"),
                   "the replica is preserved")
    return old_members[0], skipped_member


@pytest.mark.parametrize("is_loss_accepted", [False, True],
                         ids=["preserved", "control_accepted_loss"])
def test_removal_needs_an_option_while_a_replica_is_preserved(start_cluster, is_loss_accepted):
    cluster = start_cluster(server_count=4)
    member, holder = make_preserved_replica(cluster)
    if is_loss_accepted:
        cluster.run_command("volume", "confirm", "v", member, "--accept-loss")

    is_removed = cluster.try_command("server", "remove", holder)

    assert is_removed == is_loss_accepted, (
        f"is_removed={is_removed} for {holder}\n{cluster.run_process('status').stdout}")
