"""Each operation of the Cinder driver, through real Cinder services. The test plays Nova's part.
One test has all phases, so that they share the start of the services."""

import json
import sys

import pytest

import raw_nvme
from cinder_cloud import PROJECT_ID, CinderCloud
from cluster import GIB, MIB, run_program
from raw_nvme import Controller, NvmeError

pytestmark = [pytest.mark.host_environment, pytest.mark.timeout(2400)]

INSTANCE_ID = "11111111-1111-1111-1111-111111111111"
BLOCK_SIZE = 4096
# Prints what os-brick, with which Nova connects, makes of the connection information.
OS_BRICK_SCRIPT = """
import json, sys
from os_brick.initiator.connectors.nvmeof import NVMeOFConnProps
[target] = NVMeOFConnProps(json.loads(sys.argv[1])).targets
[portal] = target.portals
print(json.dumps([target.nqn, target.uuid, portal.transport, f"{portal.address}:{portal.port}"]))
"""


def make_block(character):
    return character.encode() * BLOCK_SIZE


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(gateways=2, capacity="768M", settings={"storage.sparse_file": "true"})


@pytest.fixture
def cloud(cluster, work_directory):
    cloud = CinderCloud(work_directory / "cinder", cluster)
    try:
        cloud.wait_until_ready()
        yield cloud
    finally:
        cloud.process.kill()
        cloud.process.wait()
        print((cloud.directory / "log").read_text()[-20000:])


class Attachment:
    """The attachment of a volume to an instance on the host of `gateway`."""

    def __init__(self, cloud, cluster, volume_id, gateway="gateway-1"):
        self.cloud = cloud
        self.connector = {"host": f"host-of-{gateway}", "nqn": raw_nvme.HOST_NQN}
        attachment = cloud.call("POST", "attachments", {"attachment": {
            "volume_uuid": volume_id, "instance_uuid": INSTANCE_ID,
            "connector": self.connector}})["attachment"]
        self.path = f"attachments/{attachment['id']}"
        self.connection_info = attachment["connection_info"]
        # Real hosts reach their own gateways at one address, which a local cluster cannot offer.
        self.controller = Controller({"address": cluster.get_node(gateway)["nvme_address"],
                                      "subsystem_nqn": self.connection_info["target_nqn"]})
        cloud.call("POST", f"{self.path}/action", {"os-complete": None})

    def detach(self):
        self.controller.close()
        self.cloud.call("DELETE", self.path)


def show_volume(cluster, volume_id):
    return cluster.run_json("volume", "show", f"volume-{volume_id}")


def get_limits(cluster, volume_id):
    volume = show_volume(cluster, volume_id)
    return volume["iops_limit"], volume["bandwidth_limit"], volume["burst_seconds"]


def create_type(cloud, name, **specs):
    type_id = cloud.call("POST", "types", {"volume_type": {"name": name}})["volume_type"]["id"]
    qos = cloud.call("POST", "qos-specs",
                     {"qos_specs": {"name": name, "consumer": "back-end", **specs}})
    cloud.call("GET", f"qos-specs/{qos['qos_specs']['id']}/associate?vol_type_id={type_id}")


def check_capacity(cloud):
    [pool] = cloud.call("GET", "scheduler-stats/get_pools?detail=true")["pools"]
    assert pool["capabilities"]["total_capacity_gb"] == 1
    assert not pool["capabilities"]["sparse_copy_volume"]
    assert 0.5 < pool["capabilities"]["free_capacity_gb"] <= 1


def check_limits_and_tenants(cloud, cluster):
    create_type(cloud, "scaled", total_iops_sec_per_gb="500", total_bytes_sec=str(100 * MIB),
                burst_seconds="5")
    create_type(cloud, "invalid", read_iops_sec="100")
    volume_id = cloud.create_resource("volume", size=2, volume_type="scaled")
    assert show_volume(cluster, volume_id)["tenant"] == f"openstack-{PROJECT_ID}"
    assert get_limits(cluster, volume_id) == (1000, 100 * MIB, 5)
    cloud.run_action(volume_id, "os-extend", "available", new_size=3)
    assert show_volume(cluster, volume_id)["size_bytes"] == 3 * GIB
    assert get_limits(cluster, volume_id) == (1500, 100 * MIB, 5)
    cloud.run_action(volume_id, "os-retype", "available", new_type="__DEFAULT__")
    assert get_limits(cluster, volume_id) == (0, 0, 0)

    cluster.run("tenant", "update", f"openstack-{PROJECT_ID}", "--quota", "20G")
    for fields in [{"size": 1, "volume_type": "invalid"}, {"size": 18}]:
        cloud.delete_resource("volume", cloud.create_resource("volume", "error", **fields))
    cloud.delete_resource("volume", volume_id)


def check_connection_info(cloud, cluster, volume_id, attachment):
    [export] = show_volume(cluster, volume_id)["nvme_exports"]
    assert attachment.connection_info["driver_volume_type"] == "nvmeof"
    parsed = run_program(sys.executable, "-c", OS_BRICK_SCRIPT,
                         json.dumps(attachment.connection_info), env=cloud.environment).stdout
    assert json.loads(parsed) == [export["subsystem_nqn"], export["namespace_uuid"], "tcp",
                                  cluster.get_node("gateway-1")["nvme_address"]]
    repeated = cloud.call("PUT", attachment.path,
                          {"attachment": {"connector": attachment.connector}})
    assert repeated["attachment"]["connection_info"]["target_nqn"] == export["subsystem_nqn"]
    cloud.call("POST", f"{attachment.path}/action", {"os-complete": None})


def check_attachments(cloud, cluster):
    volume_id = cloud.create_resource("volume", size=1)
    source = Attachment(cloud, cluster, volume_id)
    check_connection_info(cloud, cluster, volume_id, source)
    source.controller.write(make_block("a"))
    cloud.run_action(volume_id, "os-extend", "in-use", new_size=2)

    target = Attachment(cloud, cluster, volume_id, "gateway-2")
    target.controller.read(BLOCK_SIZE)
    source.controller.write(make_block("b"))
    target.controller.write(make_block("c"), GIB)
    with pytest.raises(NvmeError):
        source.controller.write(make_block("x"))
    source.detach()
    assert target.controller.read(BLOCK_SIZE) == make_block("b")

    cloud.run_action(volume_id, "os-force_detach", "available",
                     attachment_id=target.path.split("/")[1])
    with pytest.raises((ConnectionError, NvmeError)):
        target.controller.write(make_block("x"))
    with cluster.connect(f"volume-{volume_id}") as handle:
        assert handle.pread(BLOCK_SIZE, GIB) == make_block("c")
    cloud.delete_resource("volume", volume_id)


def access_volume(cloud, cluster, volume_id, new_character=None):
    """Returns the first block of the volume, and then may overwrite it."""
    attachment = Attachment(cloud, cluster, volume_id)
    block = attachment.controller.read(BLOCK_SIZE)
    if new_character:
        attachment.controller.write(make_block(new_character))
    attachment.detach()
    return block


def check_snapshots_and_clones(cloud, cluster):
    volume_id = cloud.create_resource("volume", size=1)
    attachment = Attachment(cloud, cluster, volume_id)
    attachment.controller.write(make_block("a"))
    snapshot_id = cloud.create_resource("snapshot", volume_id=volume_id, force=True)
    attachment.controller.write(make_block("b"))
    attachment.detach()
    clone_ids = {"a": cloud.create_resource("volume", size=2, snapshot_id=snapshot_id)}
    assert show_volume(cluster, clone_ids["a"])["size_bytes"] == 2 * GIB
    cloud.run_action(volume_id, "revert", "available", snapshot_id=snapshot_id)
    cloud.wait_for_status("snapshot", snapshot_id, "available")
    assert access_volume(cloud, cluster, volume_id, "c") == make_block("a")

    clone_ids["c"] = cloud.create_resource("volume", size=1, source_volid=volume_id)
    attachment = Attachment(cloud, cluster, volume_id)
    attachment.controller.write(make_block("d"))
    clone_ids["d"] = cloud.create_resource("volume", size=1, source_volid=volume_id)
    attachment.detach()
    cloud.delete_resource("snapshot", snapshot_id)
    assert cluster.run_json("snapshot", "list", f"volume-{volume_id}") == []
    cloud.delete_resource("volume", volume_id)
    for character, clone_id in clone_ids.items():
        assert access_volume(cloud, cluster, clone_id) == make_block(character)
        cloud.delete_resource("volume", clone_id)


def test_cinder_runs_each_operation(cloud, cluster):
    check_capacity(cloud)
    check_limits_and_tenants(cloud, cluster)
    cluster.kill(cluster.get_status()["config"]["leader"])
    check_attachments(cloud, cluster)
    check_snapshots_and_clones(cloud, cluster)
    assert cluster.run_json("volume", "list") == []
