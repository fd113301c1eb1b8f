"""The cleanup of a failed creation does not delete the volume of Cinder's next attempt.

The config service is down for longer than catena_api_timeout. The cleanup and the next attempt race
for each volume, so the test creates several.
"""
import time

import pytest

import cinder_cloud
from harness import require_condition

API_TIMEOUT = 12
VOLUME_COUNT = 9  # Within the default quota of Cinder.
# A new leader refuses deletions for 2 s.
DELETION_SECONDS = 8
CONFIG_REPLICAS = ["config-1", "config-2", "config-3"]


@pytest.fixture(autouse=True)
def short_api_timeout(monkeypatch):
    monkeypatch.setattr(cinder_cloud, "CONFIGURATION", cinder_cloud.CONFIGURATION.replace(
        "catena_api_timeout = 300", f"catena_api_timeout = {API_TIMEOUT}"))


@pytest.mark.parametrize("outage_seconds", [API_TIMEOUT + 2, 0], ids=["long_outage", "control"])
def test_available_volumes_exist_after_a_config_outage(cloud, outage_seconds):
    cluster = cloud.cluster
    cloud.create_volume()  # It creates the project's tenant.
    cluster.kill(*CONFIG_REPLICAS)
    volume_ids = [cloud.call("POST", "volumes", {"volume": {"size": 1}})["volume"]["id"]
                  for _ in range(VOLUME_COUNT)]
    time.sleep(outage_seconds)
    cluster.start(*CONFIG_REPLICAS)

    available_ids = [volume_id for volume_id in volume_ids
                     if cloud.wait_for_result(volume_id, "creating") == "available"]
    require_condition(available_ids, "no creation has succeeded")
    time.sleep(DELETION_SECONDS)

    names = [volume["name"] for volume in cluster.run_json("volume", "list")]
    missing_ids = [volume_id for volume_id in available_ids if f"volume-{volume_id}" not in names
                   and cloud.get_volume(volume_id)["status"] == "available"]
    assert not missing_ids, (f"{len(missing_ids)} of {len(available_ids)} available volumes do not "
                             "exist in Catena")
