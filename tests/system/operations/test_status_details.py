"""What `catena status` says about delays, budgets, locations and versions."""

import json
import re
from pathlib import Path

import pytest

from cluster import MIB, wait_until

pytestmark = pytest.mark.host_environment


def wait_for_problem(cluster, kind, node_count):
    return wait_until(lambda: [problem for problem in cluster.get_status()["problems"]
                               if problem["kind"] == kind and len(problem["nodes"]) == node_count],
                      f"status reports {kind}")[0]


def test_status_names_the_second_copy_the_failed_devices_and_the_binding_budget(make_cluster):
    cluster = make_cluster(servers=6, settings={"recovery.single_copy_delay": "30m",
                                                "recovery.replace_delay": "10h",
                                                "recovery.correlated_replace_delay": "10h"})
    cluster.create_volume("disk")
    with cluster.connect("disk") as handle:
        handle.pwrite(b"x" * 8 * MIB, 0)
    version = cluster.run("--version").stdout.split()[1]
    wait_until(lambda: f"{version} on 10 nodes\n" in cluster.run("status").stdout,
               "every node has reported its version")
    failed = [cluster.get_node(server) for server in cluster.get_chain("disk")[:2]]
    cluster.kill(*(node["id"] for node in failed))

    problem = wait_for_problem(cluster, "server_unreachable", 2)
    assert re.search(r"a second copy of 1 volume with one starts within (2\dm|30m).*, and the "
                     r"other copies start in (9|10)h", problem["reason"]), problem["reason"]
    assert "a second copy starts in" in cluster.run_json("volume", "explain", "disk")["reason"]
    servers = {server["id"]: server for server in cluster.run_json("server", "list")}
    for node in failed:
        device = f"{node['data_directory']}/store"
        host = Path(node["config_file"]).parents[1].name
        assert f"{node['id']}: {device} on {host} in" in cluster.run("status").stdout
        assert [servers[node["id"]][key] for key in ("host", "device", "version")] == [
            host, device, version]

    cluster.run("recovery", "set", "recovery.server_bandwidth", "128K")
    cluster.run("recovery", "set", "recovery.single_copy_delay", "1s")
    wait_until(lambda: re.search(r"zone's budget of .*, of which storage-\d may use 128 KiB/s "
                                 r"\(recovery.server_bandwidth",
                                 cluster.get_status()["summary"]["recovery"]),
               "status names the server's budget")


def test_new_leader_reports_unheard_servers_as_unknown_and_not_as_an_outage(make_cluster):
    """The servers are paused, so that the new leader is asked before it has heard them."""
    cluster = make_cluster(settings={"failure_timeout": "60s"})
    cluster.create_volume("disk")
    leader, servers = cluster.get_status()["config"]["leader"], cluster.get_node_ids("storage")
    cluster.pause(*servers)
    cluster.kill(leader)

    def get_new_status():
        status = json.loads(cluster.run("status", "--json").stdout)
        return status["config"]["leader"] != leader and status

    status = wait_until(get_new_status, "a new leader answers")
    assert status["summary"]["level"] != "critical", status["summary"]
    assert (status["volumes"]["unknown"], status["volumes"]["unavailable"]) == (1, 0)
    assert (status["servers"]["unknown"], status["servers"]["unreachable"]) == (4, 0)
    assert "leader_starting" in [problem["kind"] for problem in status["problems"]]
    assert cluster.run_json("volume", "show", "disk")["health"] == "unknown"
    cluster.resume(*servers)
    cluster.wait_until_healthy()
