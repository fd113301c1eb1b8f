"""A server cannot take the snapshots that the equal servers of its chain hold, and never rejoins.

Promise: three copies once the fault has healed, a snapshot that does not fit is refused when it
is created.

Three equal servers hold the same volumes. One is down while snapshots are created. Each is
admitted, and the other two servers still have free slots. The returning server refuses the chain
change for good, so the volume stays at two copies. The same happens to the last volume that is
copied to a replaced disk, for example of three volumes with 128 snapshots each on 512 slots.

Cause: a stored snapshot takes one slot (`ReplicaIndex::update_slot_count`), and a creation needs
only a few free ones. `LogFetcher::validate_snapshot_table` (src/chain/log_transfer.cc) demands
`kSlotsPerSnapshot` (two) free slots for each snapshot that the replica lacks.
"""
import pytest

from harness import require_condition, wait_until

IDLE_VOLUME_COUNT = 460  # Leaves 50 of the 512 slots.
RECOVERY_TIMEOUT = 60


@pytest.mark.open_bug("trigger")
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
