"""After a detach, no host of the attachment can write and the volume has no export of an instance.
A copy needs a backup service, so the tests set its status."""
import pytest

import raw_nvme
from harness import make_block
from nvme_support import try_write


def attach_and_write(cloud, volume_id):
    attachment = cloud.attach_volume(volume_id, "gateway-1")
    attachment.controller.write(make_block("a"))
    return attachment


def update_attachment(cloud, attachment, connector):
    reply = cloud.call("PUT", attachment.path, {"attachment": {"connector": connector}})
    cloud.call("POST", f"{attachment.path}/action", {"os-complete": None})
    return reply["attachment"]["connection_info"]["target_nqn"]


def force_detach(cloud, volume_id, attachment, connector):
    cloud.run_action(volume_id, "os-force_detach", "available", connector=connector,
                     attachment_id=attachment.path.split("/")[1])


def interrupt_restore(cloud, volume_id, host):
    cloud.update_record(volume_id, status="restoring-backup")
    cloud.call("POST", f"volumes/{volume_id}/action", {"os-initialize_connection": {
        "connector": {"host": host, "nqn": raw_nvme.HOST_NQN}}})
    cloud.update_record(volume_id, status="available")


@pytest.mark.parametrize("copy_host", ["host-of-gateway-1", "other"], ids=["same_host", "control"])
def test_forced_detach_beside_a_leftover_export(cloud, copy_host):
    volume_id = cloud.create_volume()
    interrupt_restore(cloud, volume_id, copy_host)
    attachment = attach_and_write(cloud, volume_id)
    force_detach(cloud, volume_id, attachment, attachment.connector)
    assert try_write(attachment.controller, make_block("b")) != "ok"


@pytest.mark.parametrize("is_forced", [True, False], ids=["forced", "control"])
def test_detach_ends_the_export_of_a_former_host(cloud, is_forced):
    volume_id = cloud.create_volume()
    attachment = attach_and_write(cloud, volume_id)
    connector = {**attachment.connector, "host": "second"}
    update_attachment(cloud, attachment, connector)
    if is_forced:
        force_detach(cloud, volume_id, attachment, connector)
    else:
        cloud.call("DELETE", attachment.path)
    assert try_write(attachment.controller, make_block("b")) != "ok"


@pytest.mark.parametrize("status", ["backing-up", "in-use"], ids=["during_backup", "control"])
def test_detach_after_an_update(cloud, status):
    volume_id = cloud.create_volume()
    attachment = attach_and_write(cloud, volume_id)
    cloud.update_record(volume_id, status=status)
    update_attachment(cloud, attachment, attachment.connector)
    cloud.call("DELETE", attachment.path)
    assert try_write(attachment.controller, make_block("b")) != "ok"


def test_update_to_another_host_during_a_backup_leaves_no_export(cloud):
    volume_id = cloud.create_volume()
    attachment = attach_and_write(cloud, volume_id)
    cloud.update_record(volume_id, status="backing-up")
    update_attachment(cloud, attachment, {**attachment.connector, "host": "second"})
    cloud.call("DELETE", attachment.path)
    assert cloud.cluster.run_json("nvme", "list") == []


@pytest.mark.open_bug
def test_forced_detach_beside_an_export_that_was_left_during_the_attachment(cloud):
    volume_id = cloud.create_volume()
    attachment = attach_and_write(cloud, volume_id)
    interrupt_restore(cloud, volume_id, attachment.connector["host"])
    cloud.update_record(volume_id, status="in-use")
    force_detach(cloud, volume_id, attachment, attachment.connector)
    assert try_write(attachment.controller, make_block("b")) != "ok"
