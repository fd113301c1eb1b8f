"""A server that fails before or during its drain (docs/runbook.md, CatenaBlocksRepaired)."""
import subprocess

import pytest

from harness import require_condition, wait_until


def create_volumes(cluster):
    cluster.run_command("volume", "create", "v", "--count", 4, "--size", "1M")
    for index in range(4):
        with cluster.connect(f"v{index}") as handle:
            handle.pwrite(b"a" * 65536, 0)


def wait_for_new_copies(cluster):
    require_condition(wait_until(lambda: all(
        volume["copy_count"] == 3 and "storage-1" not in str(volume["chain"])
        for volume in cluster.run_json("volume", "list")), 60), "the replicas were not replaced")


@pytest.mark.parametrize("case", ["replaced_after_delay", "drained", "control_removed"])
def test_volumes_are_healthy_after_replacement_of_dead_server(start_cluster, case):
    cluster = start_cluster(4, settings=["recovery.replace_delay=2s"] * case.startswith("replaced"))
    create_volumes(cluster)
    cluster.kill("storage-1")
    wait_until(lambda: cluster.get_status()["servers"]["unreachable"], 10)
    if case != "replaced_after_delay":
        cluster.run_command("server", "drain" if case == "drained" else "remove", "storage-1")
    wait_for_new_copies(cluster)
    assert cluster.wait_for_health(45), cluster.run_command("status") + cluster.explain_volume("v0")


@pytest.mark.parametrize("case", ["dead", "failed_disk", "control_running"])
def test_drain_wait_returns(start_cluster, case):
    """An error that names `server remove` is correct too."""
    cluster = start_cluster(4, settings=["recovery.replace_delay=2s"])
    create_volumes(cluster)
    if case != "control_running":
        cluster.kill("storage-1")
    if case == "failed_disk":
        with open(cluster.get_store_path("storage-1"), "r+b") as store:
            for offset in (40, 2048 + 40):
                store.seek(offset)
                store.write(b"damage")
        cluster.start("storage-1")
    try:
        cluster.run_process("server", "drain", "storage-1", "--wait", timeout=40)
    except subprocess.TimeoutExpired:
        wait_for_new_copies(cluster)
        raise AssertionError(cluster.run_command("status") + cluster.run_command("server", "list"))
