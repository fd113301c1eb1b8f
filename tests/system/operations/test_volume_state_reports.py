"""`status` and `volume explain` name the true state of a volume that waits, and its cause."""
import json
import re

import pytest

from cluster import wait_until as wait_for_value
from harness import HEAL_TIMEOUT, wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(server_count=4, settings=["recovery.rebalance=false"])


def test_volume_is_unavailable_while_the_config_service_awaits_a_majority(cluster):
    cluster.create_volume("v", "1M")
    server = cluster.get_chain("v")[0]
    config_nodes = cluster.get_node_ids("config")
    cluster.kill(*config_nodes, *cluster.get_node_ids("storage"))
    cluster.start(*config_nodes, server)

    def find_waiting_status():
        result = cluster.run_process("status", "--json")
        status = json.loads(result.stdout or "{}")
        kinds = [problem["kind"] for problem in status.get("problems", [])]
        return "config_starting" in kinds and status["servers"]["up"] == 1 and status

    volumes = wait_for_value(find_waiting_status, "status reports config_starting")["volumes"]
    assert (volumes["unavailable"], volumes["degraded"]) == (1, 0)
    assert wait_until(lambda: '"unavailable"' in cluster.run_process(
        "volume", "show", "v", "--json").stdout, HEAL_TIMEOUT)


@pytest.mark.parametrize("mode", ["draining", "in maintenance"])
def test_explanation_names_the_empty_server_that_takes_no_copy(cluster, mode):
    cluster.create_volume("v", "1M")
    chain = cluster.get_chain("v")
    (spare,) = set(cluster.get_node_ids("storage")) - set(chain)
    if mode == "draining":
        cluster.run_command("server", "drain", spare)
        cluster.kill(chain[0])
        cluster.run_command("server", "remove", chain[0])
    else:
        cluster.run_command("server", "maintenance", spare)
        cluster.run_command("server", "drain", chain[0])

    pattern = f"{spare} has the space, but is {mode}.*?`catena ([^`]*)`"
    command = wait_for_value(lambda: re.search(pattern, cluster.explain_volume("v")),
                             f"the explanation names {spare}")[1]
    cluster.run_command(*command.split())
    assert wait_until(lambda: spare in cluster.get_chain("v"), HEAL_TIMEOUT)
