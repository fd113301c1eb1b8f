"""Promise (docs/openstack.md, Operations): extend acts on the volume, each operation is safe to
repeat, and a volume or snapshot can be cloned.

An extend from 1 to 3 GiB fails while the volume's chain is stalled for 8 s. Cinder keeps the size 1
GiB and returns the quota, and the operator resets the state. But Catena grows the volume when the
chain returns. From then on each clone of the volume and each volume from one of its snapshots
fails, which includes the temporary volume of a backup, and so does an extend to 2 GiB.

Cause: the API answers 422 and keeps pending_size_bytes (start_volume_update in
src/config/api/admin_volumes.cc). Backend.update_volume treats that as a final failure after 8 s,
and the driver later sends Cinder's smaller size with each clone (driver.py, _describe_new_volume).
"""
import pytest

from cluster import GIB
from harness import convert_setup_errors, require_condition


def create_copy(cloud, **source):
    volume_id = cloud.call("POST", "volumes", {"volume": source})["volume"]["id"]
    return cloud.wait_for_result(volume_id, "creating")


@pytest.mark.open_bug("stalled_chain")
@pytest.mark.parametrize("is_chain_stalled", [True, False], ids=["stalled_chain", "control"])
def test_volume_can_be_cloned_after_an_extend(cloud, is_chain_stalled):
    cluster = cloud.cluster
    volume_id = cloud.create_volume()
    servers = cluster.get_chain(f"volume-{volume_id}") if is_chain_stalled else []
    cluster.pause(*servers)
    cloud.call("POST", f"volumes/{volume_id}/action", {"os-extend": {"new_size": 3}})
    status = cloud.wait_for_result(volume_id, "extending")
    cluster.resume(*servers)
    require_condition(cluster.wait_for_health(), "not healthy after the stall")
    if status != "available":
        cloud.call("POST", f"volumes/{volume_id}/action",
                   {"os-reset_status": {"status": "available"}})
    with convert_setup_errors():
        snapshot_id = cloud.create_resource("snapshot", volume_id=volume_id)

    statuses = [create_copy(cloud, source_volid=volume_id),
                create_copy(cloud, snapshot_id=snapshot_id)]

    size_gib = cluster.run_json("volume", "show", f"volume-{volume_id}")["size_bytes"] // GIB
    assert statuses == ["available", "available"], (
        f"Cinder has size={cloud.get_volume(volume_id)['size']}, Catena has size={size_gib}: "
        f"{cloud.find_log_lines('is below the size')[-1:]}")
