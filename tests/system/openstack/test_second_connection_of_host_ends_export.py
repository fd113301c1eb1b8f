"""Cinder's own connection on an instance's host, as for an image upload, leaves that instance its
export.
"""
import pytest

import raw_nvme
from cinder_support import INSTANCE_ID
from harness import make_block, require_condition
from nvme_support import try_write


@pytest.mark.parametrize("has_reservation", [False, True], ids=["plain", "stale_reservation"])
def test_upload_has_an_export_of_its_own(cloud, has_reservation):
    """An upload needs Glance, so the test sets its status and makes its calls."""
    volume_id = cloud.create_volume()
    attachment = cloud.attach_volume(volume_id, "gateway-1")
    attachment.controller.write(make_block("a"))
    if has_reservation:  # As a migration that was aborted leaves it.
        cloud.call("POST", "attachments", {"attachment": {
            "volume_uuid": volume_id, "instance_uuid": INSTANCE_ID}})

    cloud.update_record(volume_id, status="uploading")
    path, body = f"volumes/{volume_id}/action", {"connector": attachment.connector}
    connection = cloud.call("POST", path, {"os-initialize_connection": body})["connection_info"]
    controller = raw_nvme.Controller(
        {**attachment.export, "subsystem_nqn": connection["data"]["target_nqn"]})
    assert controller.read(len(make_block("a"))) == make_block("a")
    cloud.call("POST", path, {"os-terminate_connection": body})

    assert try_write(attachment.controller, make_block("b")) == "ok"
    assert len(cloud.cluster.run_json("nvme", "list")) == 1


@pytest.mark.parametrize("is_updated", [False, True], ids=["plain", "updated_attachment"])
def test_forced_detach_with_a_connector_ends_the_export(cloud, is_updated):
    volume_id = cloud.create_volume()
    attachment = cloud.attach_volume(volume_id, "gateway-1")
    if is_updated:
        cloud.call("PUT", attachment.path, {"attachment": {"connector": attachment.connector}})
        cloud.call("POST", f"{attachment.path}/action", {"os-complete": None})
    cloud.run_action(volume_id, "os-force_detach", "available", connector=attachment.connector,
                     attachment_id=attachment.path.split("/")[1])
    assert cloud.cluster.run_json("nvme", "list") == []


@pytest.mark.parametrize("cinder_host", ["host-of-gateway-1", "host-of-gateway-2"],
                         ids=["same_host", "control"])
def test_instance_writes_after_cinder_has_connected(cloud, cinder_host):
    volume_id = cloud.create_volume()
    attachment = cloud.attach_volume(volume_id, "gateway-1")
    attachment.controller.write(make_block("a"))

    connector = {"host": cinder_host, "nqn": raw_nvme.HOST_NQN}
    for action in ["os-initialize_connection", "os-terminate_connection"]:
        cloud.call("POST", f"volumes/{volume_id}/action", {action: {"connector": connector}})
    require_condition(cloud.get_volume(volume_id)["status"] == "in-use", "the volume is detached")

    assert try_write(attachment.controller, make_block("b")) == "ok"


def test_upload_continues_after_a_detach_on_its_host(cloud):
    volume_id = cloud.create_volume()
    attachment = cloud.attach_volume(volume_id, "gateway-1")
    cloud.update_record(volume_id, status="uploading")
    reply = cloud.call("POST", f"volumes/{volume_id}/action",
                       {"os-initialize_connection": {"connector": attachment.connector}})
    attachment.detach()
    assert [export["subsystem_nqn"] for export in cloud.cluster.run_json("nvme", "list")] == [
        reply["connection_info"]["data"]["target_nqn"]]
