"""A running server in maintenance takes the replicas that no other server can."""
import pytest

from harness import require_condition, wait_until
from volume_support import fill_blocks

TIMEOUT = 60

pytestmark = pytest.mark.parametrize("mode", ["on", "off"], ids=["maintenance", "control"])


def get_advice(cluster):
    return str(cluster.get_status()["problems"]) + cluster.explain_volume("v")


def test_lone_survivor_gets_a_temporary_member(start_cluster, mode):
    cluster = start_cluster(4)
    cluster.create_volume("v", "8M")
    machine = cluster.start_vm("v")
    machine.write_block("A")
    chain = cluster.get_chain("v")
    (spare_server,) = set(cluster.get_node_ids("storage")) - set(chain)
    cluster.run_command("server", "maintenance", spare_server, mode)

    cluster.kill(*chain[1:])

    assert machine.try_write("B", TIMEOUT), get_advice(cluster)


def test_replaced_disk_is_filled(cluster, mode):
    cluster.create_volume("v", "8M")
    fill_blocks(cluster, "v", "A")
    cluster.run_command("server", "maintenance", "storage-1", mode)
    cluster.stop("storage-1")
    cluster.get_store_path("storage-1").unlink()
    cluster.start("storage-1")
    require_condition(wait_until(lambda: cluster.get_status()["servers"]["up"] == 3, TIMEOUT),
                      "storage-1 has not returned")

    assert cluster.wait_for_health(), get_advice(cluster)
