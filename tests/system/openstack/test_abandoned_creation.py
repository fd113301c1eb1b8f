"""The volume of a creation whose attempts have all failed is deleted."""
import pytest

import cinder_cloud
from harness import HEAL_TIMEOUT, require_condition, wait_until

# The volume must be placed before its servers count as unreachable.
CLUSTER_SETTINGS = ["failure_timeout=10s"]


@pytest.fixture(autouse=True)
def short_api_timeout(monkeypatch):
    monkeypatch.setattr(cinder_cloud, "CONFIGURATION", cinder_cloud.CONFIGURATION.replace(
        "catena_api_timeout = 300", "catena_api_timeout = 5").replace(
        "[database]", "scheduler_max_attempts = 2\n[database]"))


def test_failed_creation_leaves_no_volume(cloud):
    cluster = cloud.cluster
    cloud.delete_resource("volume", cloud.create_volume())  # It creates the project's tenant.
    servers = cluster.get_node_ids("storage")
    cluster.pause(*servers)
    volume_id = cloud.call("POST", "volumes", {"volume": {"size": 1}})["volume"]["id"]
    require_condition(wait_until(lambda: cluster.run_json("volume", "list"), HEAL_TIMEOUT),
                      "the first attempt has recorded no volume")
    status = cloud.wait_for_result(volume_id, "creating")
    cluster.resume(*servers)
    require_condition(status == "error", f"the creation has ended with status={status}")

    assert wait_until(lambda: not cluster.run_json("volume", "list"), HEAL_TIMEOUT)
