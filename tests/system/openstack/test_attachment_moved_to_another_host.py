"""The end of an attachment ends the exports of all hosts that its updates have named."""
from harness import make_block
from nvme_support import try_write


def test_detach_ends_the_exports_of_former_hosts(cloud):
    volume_id = cloud.create_volume()
    attachment = cloud.attach_volume(volume_id, "gateway-1")
    for host in ["second", "second", "third"]:
        cloud.call("PUT", attachment.path,
                   {"attachment": {"connector": {**attachment.connector, "host": host}}})
        cloud.call("POST", f"{attachment.path}/action", {"os-complete": None})
    attachment.detach()
    assert cloud.cluster.run_json("nvme", "list") == []


def test_migration_back_to_a_former_host_keeps_its_export(cloud):
    volume_id = cloud.create_volume()
    source = cloud.attach_volume(volume_id, "gateway-1")
    cloud.call("PUT", source.path, {"attachment": {"connector": {**source.connector, "host": "b"}}})
    cloud.call("POST", f"{source.path}/action", {"os-complete": None})
    target = cloud.attach_volume(volume_id, "gateway-1")
    source.detach()
    assert try_write(target.controller, make_block("a")) == "ok"
    assert len(cloud.cluster.run_json("nvme", "list")) == 1
