"""A volume that Cinder reports as available exists, after its servers hung during its creation."""
import time

import pytest

from harness import require_condition, wait_until

# The volume must be placed before its servers count as unreachable, which is 1 s by default.
CLUSTER_SETTINGS = ["failure_timeout=4s"]
DELETION_SECONDS = 8
REPORT_TIMEOUT = 60


@pytest.mark.parametrize("stall_seconds", [12, 2], ids=["long_stall", "control"])
def test_available_volume_exists_after_a_stalled_creation(cloud, stall_seconds):
    cluster = cloud.cluster
    cloud.create_volume()  # It creates the project's tenant.
    cluster.kill("gateway-2")
    require_condition(
        wait_until(lambda: "gateway_unreachable" in cluster.run_process("status", "--json").stdout,
                   REPORT_TIMEOUT), "status does not report gateway-2")
    servers = cluster.get_node_ids("storage")
    cluster.pause(*servers)
    volume_id = cloud.call("POST", "volumes", {"volume": {"size": 1}})["volume"]["id"]
    time.sleep(stall_seconds)
    cluster.resume(*servers)

    status = cloud.wait_for_result(volume_id, "creating")
    require_condition(status == "available", f"the creation has ended with status={status}")
    time.sleep(DELETION_SECONDS)

    names = [volume["name"] for volume in cluster.run_json("volume", "list")]
    assert f"volume-{volume_id}" in names, "the available volume does not exist in Catena"
