"""A volume can be cloned after an extension during which its chain stalled."""
import pytest

from cluster import GIB
from harness import convert_setup_errors, require_condition


def create_copy(cloud, **source):
    volume_id = cloud.call("POST", "volumes", {"volume": source})["volume"]["id"]
    return cloud.wait_for_result(volume_id, "creating")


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
