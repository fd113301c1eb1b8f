"""The old host of a moved config replica refuses to run it, also with a new data disk."""
import shutil
import time

import pytest
from harness import require_condition, wait_until
from metadata_support import get_status
from test_init_again import deployment  # noqa: F401


def restart_nodes(deployment, host, *nodes):  # noqa: F811
    directory = deployment.get_machine_directory(host)
    shutil.copytree(deployment.cluster.directory / "hosts" / host, directory, dirs_exist_ok=True)
    deployment.cluster.exit_stack.callback(
        deployment.cluster.run_process, "host", "stop", "--force", "--dir", directory)
    deployment.cluster.run("host", "stop", "--dir", directory, *nodes)
    deployment.cluster.run("host", "start", "--dir", directory, *nodes)


def move_first_replica(deployment):  # noqa: F811
    """Follows "Moving a config replica" from the failed host a to d."""
    cluster = deployment.cluster
    cluster.run("host", "stop", "--force", "--dir", deployment.get_machine_directory("a"))
    deployment.keys_by_host["a"] = ""
    deployment.set_host("d", "config = true\nservers = 1")
    restart_nodes(deployment, "b", "config-2")
    restart_nodes(deployment, "c", "config-3")
    restart_nodes(deployment, "d", "etcd-1")
    require_condition(wait_until(lambda: (status := get_status(cluster)) and [
        problem["reason"] for problem in status["problems"]] == ["config-1 is unreachable"], 60),
        "etcd-1 does not vote")
    for number, host in enumerate("bcd", start=1):
        restart_nodes(deployment, host, f"storage-{number}")
    cluster.run("status", "--wait", "--ignore", "config-1")
    restart_nodes(deployment, "d", "config-1")
    require_condition(cluster.wait_for_health(), "not healthy after the move")


@pytest.mark.parametrize("is_disk_blank", [False, True], ids=["control", "blank_disk"])
def test_old_host_does_not_displace_moved_replica(deployment, is_disk_blank):  # noqa: F811
    cluster = deployment.cluster
    deployment.keys_by_host["a"] = "config = true"
    deployment.set_host("d", "servers = 1")
    deployment.start_hosts(3)
    require_condition(cluster.wait_for_health(), "not healthy at the start")
    move_first_replica(deployment)

    if is_disk_blank:
        shutil.rmtree(deployment.get_machine_directory("a") / "data")
    for _ in range(15):  # Like systemd, starts stopped nodes again every second.
        for host in "ad":
            cluster.run_process("host", "start", "--dir", deployment.get_machine_directory(host))
        time.sleep(1)
    is_healthy = cluster.wait_for_health(15)
    # The config service must still tolerate the loss of one host.
    cluster.run("host", "stop", "--force", "--dir", deployment.get_machine_directory("b"),
                "config-2", "etcd-2")
    result = cluster.run_process("tenant", "create", "acme")
    assert is_healthy and result.returncode == 0
