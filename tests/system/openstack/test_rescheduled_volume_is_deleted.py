"""Promise (docs/openstack.md, Operations): each operation of the driver is safe to repeat, also
after a change of the config leader.

Volumes are created while the config service is down for longer than catena_api_timeout (50 s by
default, less here). When it returns, Cinder reports them as `available`. Seconds later the driver
deletes some of them in Catena. Cinder still lists those, and they cannot be attached.

Cause: after a failed creation, Cinder first reschedules it and then calls delete_volume to clean up
(OnFailureRescheduleTask). Backend.delete_volume (cinder-driver/catena_cinder/backend.py) waits for
a leader, as the second creation does, and then deletes whichever volume has the name. The two race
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


@pytest.mark.open_bug("long_outage")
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
