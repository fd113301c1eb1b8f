"""A blank etcd member joins whenever the others have a quorum, and never costs them that quorum."""
import shutil
import subprocess
import tomllib

from harness import HEAL_TIMEOUT, require_condition, wait_until
from metadata_support import get_status, require_status
from test_init_again import deployment  # noqa: F401
from test_moved_replica_returns import move_first_replica, restart_nodes


def stop_nodes(deployment, host, *nodes):  # noqa: F811
    deployment.cluster.run("host", "stop", "--force", "--dir",
                           deployment.get_machine_directory(host), *nodes)


def list_voters(cluster):
    replicas = (get_status(cluster) or {"config": {"replicas": []}})["config"]["replicas"]
    return [replica["id"] for replica in replicas if replica["etcd_state"] == "voter"]


def test_blank_member_joins_while_another_of_five_is_down(deployment):  # noqa: F811
    cluster = deployment.cluster
    deployment.keys_by_host["d"] = "config = true"
    deployment.set_host("e", "config = true")
    deployment.start_hosts(3)
    require_condition(cluster.wait_for_health(), "not healthy at the start")
    stop_nodes(deployment, "d")
    stop_nodes(deployment, "e")
    require_condition(wait_until(lambda: len(list_voters(cluster)) == 3, HEAL_TIMEOUT),
                      "the status does not show the stopped members")
    shutil.rmtree(deployment.get_machine_directory("d") / "data")
    deployment.try_start_host("d")
    assert wait_until(lambda: "config-4" in list_voters(cluster), HEAL_TIMEOUT)


def test_new_host_does_not_remove_a_member_that_the_quorum_needs(deployment):  # noqa: F811
    """The old member of a moved replica still runs, and one of the other two is down."""
    cluster = deployment.cluster
    deployment.set_host("d", "servers = 1")
    deployment.start_hosts(4)
    require_condition(cluster.wait_for_health(), "not healthy at the start")
    deployment.keys_by_host["a"] = "servers = 1"
    deployment.set_host("d", "config = true\nservers = 1")
    stop_nodes(deployment, "a", "config-1")
    # With its new files config-2 would report etcd-1 as unavailable, so it must not lead.
    stop_nodes(deployment, "b", "config-2")
    require_status(cluster, lambda status: status["config"]["leader"] == "config-3",
                   "config-3 leads")
    restart_nodes(deployment, "b", "config-2")
    cluster.run("status", "--wait", "--ignore", "config-1", "--ignore", "etcd-1")
    stop_nodes(deployment, "c", "config-3", "etcd-3")
    restart_nodes(deployment, "d", "etcd-1")
    (log,) = deployment.get_machine_directory("d").glob("**/etcd-1.log")
    assert wait_until(lambda: "only 1 of the 2 other voters work" in log.read_text(), 30), \
        log.read_text()
    assert f"{deployment.subnet}.4:" not in log.read_text(), "the member asked itself"


def test_former_host_does_not_join_while_its_id_has_no_member(deployment):  # noqa: F811
    cluster = deployment.cluster
    deployment.keys_by_host["a"] = "config = true"
    deployment.set_host("d", "servers = 1")
    deployment.start_hosts(3)
    require_condition(cluster.wait_for_health(), "not healthy at the start")
    move_first_replica(deployment)
    stop_nodes(deployment, "d", "config-1", "etcd-1")
    directory = deployment.get_machine_directory("b") / "config-2"
    replicas = tomllib.loads((directory / "node.toml").read_text())["config_replicas"]

    def run_member_command(*arguments):
        return subprocess.run(
            [shutil.which("etcdctl"), f"--endpoints=https://{replicas[1]['etcd_client_address']}",
             f"--cacert={directory}/ca.pem", f"--cert={directory}/certificate.pem",
             f"--key={directory}/private-key.pem", "member", *arguments],
            env={"ETCDCTL_API": "3"}, capture_output=True, text=True, timeout=30).stdout

    def remove_first_member():
        lines = run_member_command("list").splitlines()
        for line in lines:
            if " config-1." in line:
                run_member_command("remove", line.split(",")[0])
        return len(lines) == 2

    require_condition(wait_until(remove_first_member, HEAL_TIMEOUT), "etcd-1 was not removed")
    shutil.rmtree(deployment.get_machine_directory("a") / "data")
    cluster.run_process("host", "start", "--dir", deployment.get_machine_directory("a"), "etcd-1")
    assert not wait_until(lambda: len(run_member_command("list").splitlines()) == 3, 5)
    (log,) = deployment.get_machine_directory("a").glob("**/etcd-1.log")
    assert wait_until(lambda: "config-1 is elsewhere" in log.read_text(), 30)
