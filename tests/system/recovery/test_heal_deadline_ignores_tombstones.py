"""The heal deadline counts the trims above a snapshot, which a new copy has to receive."""
import pytest

from harness import BLOCK_SIZE, require_condition, wait_until

TRIM_COUNT = 60_000
QUEUE_DEPTH = 64
HEAL_TIMEOUT = 180


@pytest.mark.parametrize("has_snapshot", [True, False], ids=["snapshot", "control"])
def test_deadline_of_trimmed_volume_is_kept(start_cluster, has_snapshot):
    cluster = start_cluster(4, "256M", ["recovery.server_bandwidth=32K"])
    cluster.create_volume("v", "2G")
    handle = cluster.connect_client("v").handle
    handle.pwrite(b"A" * BLOCK_SIZE, handle.get_size() - BLOCK_SIZE)
    if has_snapshot:
        cluster.run_command("snapshot", "create", "v@s")
    for index in range(TRIM_COUNT):
        handle.aio_trim(BLOCK_SIZE, 2 * index * BLOCK_SIZE, completion=lambda error: 1)
        while handle.aio_in_flight() > (QUEUE_DEPTH if index + 1 < TRIM_COUNT else 0):
            handle.poll(-1)
    server = cluster.get_chain("v")[2]
    cluster.kill(server)
    cluster.run_command("server", "remove", server)
    statuses = []

    def is_healed():
        statuses.append(cluster.get_status())
        return statuses[-1]["volumes"]["by_copy_count"][3] == 1

    require_condition(wait_until(is_healed, HEAL_TIMEOUT, 1), "v has no third copy")
    overdue = [status for status in statuses
               if (status["recovery"]["withdrawn_heal_deadline"] or float("inf")) < status["time"]]
    assert not overdue, f"overdue in {len(overdue)} statuses: {overdue[-1]['summary']['headline']}"
