"""A detached volume is deleted while its former host, or any other, is down."""
import pytest

from catena_cinder.api_client import ApiClient, ApiError, ClusterFile
from catena_cinder.backend import Backend, NewVolume
from cluster import MIB
from harness import BLOCK_SIZE, make_block, require_condition, wait_until
from raw_nvme import Controller

REPORT_TIMEOUT = 60


def stop_gateway(cluster, gateway):
    cluster.kill(gateway)
    require_condition(
        wait_until(lambda: "gateway_unreachable" in cluster.run_process("status", "--json").stdout,
                   REPORT_TIMEOUT), f"status does not report {gateway}")


@pytest.mark.parametrize("is_host_dead", [True, False], ids=["dead_host", "control"])
def test_volume_is_deleted_after_its_detach(cloud, is_host_dead):
    cluster = cloud.cluster
    volume_id = cloud.create_volume()
    attachment = cloud.attach_volume(volume_id, "gateway-1")
    attachment.controller.write(make_block("a"))
    require_condition(
        wait_until(lambda: cluster.run_json("volume", "show", f"volume-{volume_id}")["used_bytes"],
                   REPORT_TIMEOUT), "no server has reported the write")
    if is_host_dead:
        stop_gateway(cluster, "gateway-1")
    attachment.detach()
    require_condition(wait_until(lambda: cloud.get_volume(volume_id)["status"] == "available", 30)
                      and cluster.run_json("nvme", "list") == [], "the detach has not succeeded")

    cloud.call("POST", f"volumes/{volume_id}/action", {"os-force_delete": {}})

    assert cloud.wait_for_result(volume_id, "deleting") == "deleted", (
        cluster.run_process("volume", "delete", f"volume-{volume_id}").stderr)


@pytest.mark.parametrize("is_host_down", [True, False], ids=["unrelated_host_down", "control"])
def test_migrated_volume_is_deleted_after_its_detach(empty_cluster, is_host_down):
    """The host that is down has never had the volume. The instance migrates and writes nothing."""
    cluster = empty_cluster
    cluster.up("--servers", 3, "--racks", 3, "--gateways", 3, "--capacity", "64M")
    require_condition(cluster.wait_for_health(), "not healthy")
    backend = Backend(ApiClient(ClusterFile.load(cluster.cluster_file), REPORT_TIMEOUT))
    backend.create_volume(NewVolume("other", MIB, "t", {}))
    with cluster.connect("other", "gateway-3"):
        wait_until(lambda: backend.get_volume("other")["attached_gateways"], REPORT_TIMEOUT)
    if is_host_down:
        stop_gateway(cluster, "gateway-3")
    backend.create_volume(NewVolume("v", MIB, "t", {}))
    for gateway in ["gateway-1", "gateway-2"]:
        Controller({**backend.create_export("v", gateway),
                    "address": cluster.get_node(gateway)["nvme_address"]}).read(BLOCK_SIZE)
    backend.delete_exports("v", None)

    try:
        backend.delete_volume("v")
        refusal = None
    except ApiError as error:
        refusal = str(error)
    assert refusal is None
