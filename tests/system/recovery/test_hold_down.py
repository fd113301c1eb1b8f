"""A hold-down must not end early because of an election or of an earlier planned outage."""
import time

from harness import require_condition, wait_until
from metadata_support import fill_volume, get_status, require_server_count

SETTINGS = ["recovery.replace_delay=30s", "recovery.rebalance=false"]


def count_new_copies(cluster):
    status = get_status(cluster)
    return status["recovery"]["new_copies_started"] if status else 0


def test_last_server_of_correlated_fault_keeps_hold_down(start_cluster):
    cluster = start_cluster(6, settings=SETTINGS)
    cluster.run_command("volume", "create", "v", "--size", "4M")
    fill_volume(cluster, "v", "A")
    chain = cluster.get_chain("v")
    other = next(node for node in cluster.get_node_ids("storage") if node not in chain)
    cluster.kill(chain[-1], other)
    time.sleep(50)
    cluster.start(other)
    require_server_count(cluster, 5)
    require_condition(count_new_copies(cluster) == 0, "a copy started during the correlated fault")
    cluster.kill(cluster.get_status()["config"]["leader"])
    assert not wait_until(lambda: count_new_copies(cluster), 18)


def test_restart_after_maintenance_has_hold_down(start_cluster):
    cluster = start_cluster(4, settings=SETTINGS)
    cluster.run_command("volume", "create", "v", "--size", "4M")
    fill_volume(cluster, "v", "A")
    server = cluster.get_chain("v")[-1]
    cluster.run_command("server", "maintenance", server)
    cluster.stop(server)
    time.sleep(35)
    cluster.start(server)
    require_server_count(cluster, 4)
    cluster.run_command("server", "maintenance", server, "off")
    require_condition(cluster.wait_for_health() and count_new_copies(cluster) == 0, "not healthy")
    time.sleep(5)
    cluster.stop(server)
    assert not wait_until(lambda: count_new_copies(cluster), 12)
