"""A revert that is repeated with its idempotency key is applied twice, and discards new writes.

Promise: docs/api.md: after a 504 the caller repeats the request with the same
`Catena-Idempotency-Key`, which is safe for 5 minutes. An acknowledged write is saved.

A stall of the chain makes the revert end with 504, and the revert commits when the chain resumes.
A machine then boots from the reverted volume, writes, and stops. The repetition reverts the volume
again and returns 200. No config leader has failed.

Cause: `RevertPlanner` in src/config/api/admin_snapshots.cc recognizes its own revert only by
`table_index_`, which lasts for one attempt. A creation stores its `request_id` in the snapshot
table, but a revert stores none, and `RequestLog::finish_attempt` keeps nothing after a 504.
"""
import pytest

from admin_api import AdminApi
from harness import make_block, require_condition


@pytest.mark.open_bug("stall")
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
