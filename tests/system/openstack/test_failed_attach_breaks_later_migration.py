"""An attach that has failed leaves no export that a later migration to its host could inherit."""
import urllib.error

import pytest

import raw_nvme
from harness import BLOCK_SIZE, make_block, require_condition
from cinder_support import INSTANCE_ID
from nvme_support import try_write


def run_aborted_attach(cloud, volume_id, gateway, is_chain_stalled):
    """Makes Nova's calls: it reserves, sends its connector, and deletes the attachment."""
    cluster = cloud.cluster
    attachment = cloud.call("POST", "attachments", {"attachment": {
        "volume_uuid": volume_id, "instance_uuid": INSTANCE_ID}})["attachment"]
    path = f"attachments/{attachment['id']}"
    servers = cluster.get_chain(f"volume-{volume_id}") if is_chain_stalled else []
    cluster.pause(*servers)
    try:
        cloud.call("PUT", path, {"attachment": {
            "connector": {"host": f"host-of-{gateway}", "nqn": raw_nvme.HOST_NQN}}})
        has_failed = False
    except urllib.error.HTTPError:
        has_failed = True
    cluster.resume(*servers)
    require_condition(cluster.wait_for_health(), "not healthy after the stall")
    if has_failed:
        require_condition(is_chain_stalled, "the attach has failed without a fault")
    cloud.call("DELETE", path)
    require_condition(cloud.get_volume(volume_id)["status"] == "available", "still attached")


@pytest.mark.parametrize("is_chain_stalled", [True, False], ids=["stalled_chain", "control"])
def test_migration_target_writes_after_an_aborted_attach_to_its_host(cloud, is_chain_stalled):
    volume_id = cloud.create_volume()
    run_aborted_attach(cloud, volume_id, "gateway-2", is_chain_stalled)

    source = cloud.attach_volume(volume_id, "gateway-1")
    source.controller.write(make_block("a"))
    target = cloud.attach_volume(volume_id, "gateway-2")
    target.controller.read(BLOCK_SIZE)  # As the kernel does when it connects.
    source.controller.write(make_block("b"))
    source.detach()

    results = [try_write(target.controller, make_block("c")),
               try_write(raw_nvme.Controller(target.export), make_block("c"))]
    assert results == ["ok", "ok"], cloud.cluster.run_command("nvme", "list")
