"""A returning server takes the snapshots that the equal servers of its chain hold."""
import pytest

from harness import require_condition, wait_until

IDLE_VOLUME_COUNT = 460  # Leaves 50 of the 512 slots.
RECOVERY_TIMEOUT = 60


@pytest.mark.parametrize("snapshot_count", [20, 30], ids=["control", "trigger"])
def test_returning_server_rejoins(start_cluster, snapshot_count):
    cluster = start_cluster()
    cluster.run_command("volume", "create", "idle", "--size", "1M", "--count", IDLE_VOLUME_COUNT)
    cluster.run_command("volume", "create", "v", "--size", "1M")
    require_condition(cluster.wait_for_health(), "the cluster is not healthy")
    client = cluster.connect_client("v")

    cluster.kill("storage-3")
    for index in range(snapshot_count):
        client.write_blocks("A", index, 1)
        require_condition(
            wait_until(lambda: cluster.try_command("snapshot", "create", f"v@s{index}"), 10),
            f"the snapshot with index={index} is refused")
    cluster.start("storage-3")

    assert cluster.wait_for_health(RECOVERY_TIMEOUT), (
        cluster.run_process("status").stdout + cluster.explain_volume("v"))
