"""What a failed creation has left in Catena is deleted."""
import pytest

import cinder_cloud
from harness import HEAL_TIMEOUT, require_condition, wait_until

# The volume must be placed before its servers count as unreachable.
CLUSTER_SETTINGS = ["failure_timeout=30s"]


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


def test_deletion_of_an_interrupted_clone_deletes_its_snapshot(cloud):
    """The test makes the state in which a crash of the volume service leaves both."""
    source_id = cloud.create_volume()
    clone_id = cloud.create_volume(source_volid=source_id)
    cloud.cluster.run("snapshot", "create", f"volume-{source_id}@clone-volume-{clone_id}")
    cloud.update_record(clone_id, status="error", launched_at=None)

    cloud.delete_resource("volume", clone_id)

    snapshots = cloud.cluster.run_json("snapshot", "list", f"volume-{source_id}")
    assert not [snapshot for snapshot in snapshots if clone_id in snapshot["name"]]
