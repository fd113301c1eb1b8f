"""A revert that is repeated with its idempotency key is applied once.

A stall makes the first attempt end with 504, and the revert commits when the chain resumes. A
machine then boots from the reverted volume and writes before the repetition.
"""
import pytest

from admin_api import AdminApi
from harness import make_block, require_condition


@pytest.mark.parametrize("has_stall", [True, False], ids=["stall", "control"])
def test_repeated_revert_keeps_later_writes(start_cluster, has_stall):
    cluster = start_cluster(settings=["recovery.rebalance=false"])
    cluster.run_command("volume", "create", "v", "--size", "1M")
    client = cluster.connect_client("v")
    client.write_data(make_block("A"), 0)
    cluster.run_command("snapshot", "create", "v@old")
    client.write_data(make_block("B"), 0)
    client.close_connection()
    require_condition(cluster.wait_for_health(), "not healthy before the fault")
    api = AdminApi(cluster)
    address = api.get_address()

    def send_revert():
        return api.send("POST", "/v1/volumes/v/snapshots/old/revert", {}, address,
                        headers={"Catena-Idempotency-Key": "0123456789abcdef"})

    paused_servers = cluster.get_chain("v")[1:] if has_stall else []
    cluster.pause(*paused_servers)
    response = send_revert()
    cluster.resume(*paused_servers)
    require_condition(response.status == (504 if has_stall else 200), f"response={response}")
    require_condition(cluster.wait_for_health(), "not healthy after the fault")
    machine = cluster.start_vm("v")
    require_condition(machine.read_character() == "A", "the first attempt has not reverted")
    machine.write_block("C")
    machine.quit_process()

    response = send_revert()

    assert cluster.start_vm("v").read_character() == "C", f"status={response.status}"
