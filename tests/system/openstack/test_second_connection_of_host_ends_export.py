"""Promise (docs/openstack.md, Operations): an instance keeps its volume until it is detached.

Cinder connects to an in-use volume by itself for `openstack image create --volume V --force`, with
initialize_connection and terminate_connection. If cinder-volume runs on the instance's host, that
ends the instance's export. Cinder still shows the volume as `in-use`, but the guest's controller is
closed, and its stored NQN is refused for good. The test makes those two calls through Cinder's API.

Cause: Backend.create_export and delete_exports (cinder-driver/catena_cinder/backend.py) key an
export by the connector's host alone, and terminate_connection does not look at the volume's
attachments.
"""
import pytest

import raw_nvme
from harness import make_block, require_condition
from nvme_support import try_write


@pytest.mark.open_bug("same_host")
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
