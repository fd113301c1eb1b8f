"""A volume that Cinder shows as available again has not been deleted, although its chain stalled.
"""
import pytest

from harness import make_block, require_condition, wait_until

DELETION_TIMEOUT = 10


@pytest.mark.parametrize("is_chain_stalled", [True, False], ids=["stalled_chain", "control"])
def test_available_volume_exists(cloud, is_chain_stalled):
    cluster = cloud.cluster
    volume_id = cloud.create_volume()
    name = f"volume-{volume_id}"
    attachment = cloud.attach_volume(volume_id, "gateway-1")
    attachment.controller.write(make_block("a"))
    attachment.detach()
    cloud.create_volume(source_volid=volume_id)
    require_condition(
        wait_until(lambda: not cluster.run_json("volume", "show", name)["attached_gateways"], 30),
        "the volume stays attached")

    servers = cluster.get_chain(name) if is_chain_stalled else []
    cluster.pause(*servers)
    cloud.call("DELETE", f"volumes/{volume_id}")
    status = cloud.wait_for_result(volume_id, "deleting")
    cluster.resume(*servers)
    require_condition(cluster.wait_for_health(), "not healthy after the stall")

    is_deleted = wait_until(lambda: not cluster.try_command("volume", "show", name),
                            DELETION_TIMEOUT)
    assert not (status == "available" and is_deleted), (
        f"Cinder has status={status}, and Catena has deleted {name}")
