"""A blank etcd member joins whenever the others have a quorum, and never costs them that quorum."""
import shutil

from harness import HEAL_TIMEOUT, require_condition, wait_until
from metadata_support import get_status
from test_init_again import deployment  # noqa: F401
from test_moved_replica_returns import restart_nodes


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
    restart_nodes(deployment, "b", "config-2")
    cluster.run("status", "--wait", "--ignore", "config-1", "--ignore", "etcd-1")
    stop_nodes(deployment, "c", "config-3", "etcd-3")
    restart_nodes(deployment, "d", "etcd-1")
    (log,) = deployment.get_machine_directory("d").glob("**/etcd-1.log")
    assert wait_until(lambda: "only 1 of the 2 other voters work" in log.read_text(), 30)
