"""The zone's format with real nodes of the previous releases."""
import subprocess

import pytest

from harness import (CATENA_0_2_1_BINARY, CATENA_0_3_0_BINARY, CATENA_BINARY, COMMAND_TIMEOUT,
                     CONFIG_NODES, CURRENT_FORMAT, wait_until)


def restart_nodes(cluster, nodes, binary):
    for node in nodes:
        cluster.stop(node)
        cluster.binary = binary
        cluster.start(node)
        cluster.binary = CATENA_BINARY


def wait_for_problem(cluster, kind, expected_nodes):
    def list_nodes():
        return [node for problem in cluster.get_status()["problems"] if problem["kind"] == kind
                for node in problem["nodes"]]

    assert wait_until(lambda: list_nodes() == expected_nodes, COMMAND_TIMEOUT), list_nodes()


@pytest.mark.parametrize("old_binary, old_format",
                         [(CATENA_0_2_1_BINARY, 2), (CATENA_0_3_0_BINARY, 3)],
                         ids=["0.2.1", "0.3.0"])
def test_gate_awaits_every_older_node_and_then_refuses_one(start_cluster, old_binary, old_format):
    cluster = start_cluster(3, binary=old_binary)
    cluster.run_command("volume", "create", "v", "--size", "1M")
    restart_nodes(cluster, CONFIG_NODES + ["storage-1", "storage-2", "gateway-1"], CATENA_BINARY)
    wait_for_problem(cluster, "upgrade_incomplete", ["storage-3", "gateway-2"])
    restart_nodes(cluster, ["storage-3"], CATENA_BINARY)
    wait_for_problem(cluster, "upgrade_incomplete", ["gateway-2"])
    assert cluster.get_status()["config"]["format"] == old_format

    restart_nodes(cluster, ["gateway-2"], CATENA_BINARY)
    assert wait_until(lambda: cluster.get_status()["config"]["format"] == CURRENT_FORMAT,
                      COMMAND_TIMEOUT)

    cluster.stop("gateway-2")
    (cluster.directory / "data/gateway-2/clients").unlink()  # Version 0.2.1 cannot read it.
    restart_nodes(cluster, ["gateway-2"], old_binary)
    wait_for_problem(cluster, "node_outdated", ["gateway-2"])
    assert cluster.start_vm("v", "gateway-1").try_write("A")


def test_previous_release_refuses_a_store_of_this_one(start_cluster):
    cluster = start_cluster(3)
    cluster.stop("storage-1")
    result = subprocess.run([CATENA_0_2_1_BINARY, "fsck", cluster.get_store_path("storage-1")],
                            capture_output=True, text=True, timeout=COMMAND_TIMEOUT)
    assert result.returncode != 0 and "format version 3" in result.stderr, result
