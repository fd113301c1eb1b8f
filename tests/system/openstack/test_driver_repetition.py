"""The Cinder driver's operations, each called twice, as after a crash of the volume service."""

import pytest

from catena_cinder.api_client import ApiClient, ApiError, ClusterFile
from catena_cinder.backend import Backend, NewVolume
from catena_cinder.limits import convert_qos_specs
from cluster import MIB, TIMEOUT_SECONDS, wait_until
from raw_nvme import WRITE_ZEROES, Controller

pytestmark = pytest.mark.host_environment


def call_twice(function, *arguments):
    result = function(*arguments)
    assert function(*arguments) == result
    return result


@pytest.fixture
def backend(cluster):
    return Backend(ApiClient(ClusterFile.load(cluster.cluster_file), TIMEOUT_SECONDS))


def test_each_operation_can_be_repeated(cluster, backend):
    for _ in range(2):  # The second volume reuses the name.
        call_twice(backend.create_volume, NewVolume("v", MIB, "t", {}))
        call_twice(backend.update_volume, "v", {"size_bytes": 2 * MIB})
        exports = [call_twice(backend.create_export, "v", host) for host in "abc"]
        assert [export["handover"] for export in exports] == [False, True, True]
        call_twice(backend.delete_exports, "v", "a")
        assert backend.get_volume("v")["nvme_exports"] == exports[1:]
        call_twice(backend.delete_exports, "v", None)
        assert backend.get_volume("v")["nvme_exports"] == []
        call_twice(backend.create_snapshot, "v", "s")
        call_twice(backend.create_export, "v", "a", "s")
        call_twice(backend.revert_snapshot, "v", "s")
        call_twice(backend.clone_snapshot, "v", "s", NewVolume("c1", 2 * MIB, "other", {}))
        call_twice(backend.clone_volume, "v", NewVolume("c2", 2 * MIB, "t", {}))
        call_twice(backend.delete_snapshot, "v", "s")
        assert backend.get_volume("v")["nvme_exports"] == []
        for name in ["v", "c1", "c2"]:
            call_twice(backend.delete_volume, name)
        backend.delete_exports("v", "a")
        assert cluster.run_json("volume", "list") == []

    cluster.create_volume("other")
    with pytest.raises(ApiError, match="already exists"):
        backend.create_volume(NewVolume("other", MIB, "t", {}))
    with pytest.raises(ApiError, match="does not exist"):
        backend.get_volume("other/position")


def test_clones_share_a_snapshot_only_while_their_source_is_unchanged(cluster, backend):
    def clone_source(name):
        """Returns the clone's parent and its first byte."""
        wait_until(lambda: not backend.get_volume("v")["attached_gateways"], "v is detached")
        backend.clone_volume("v", NewVolume(name, MIB, "t", {}))
        with cluster.connect(name) as handle:
            return backend.get_volume(name)["parent"], handle.pread(512, 0)[:1]

    def write_source(character):
        with cluster.connect("v") as handle:
            handle.pwrite(character * 512, 0)

    backend.create_volume(NewVolume("v", MIB, "t", {}))
    write_source(b"a")
    assert clone_source("c1") == clone_source("c2")
    write_source(b"b")
    assert clone_source("c3")[1] == b"b"
    # This changes the volume, but not its write position.
    controller = Controller({**backend.create_export("v", "h"),
                             "address": cluster.get_node("gateway-1")["nvme_address"]})
    controller.io_queue.run_command(WRITE_ZEROES, 0, 0, 7)
    backend.delete_exports("v", "h")
    assert clone_source("c4")[1] == b"\0"


def test_qos_specs_apply_only_where_catena_is_their_consumer():
    specs = {"total_iops_sec_per_gb": "10", "total_iops_sec_per_gb_min": "50", "read_iops_sec": "1"}
    assert convert_qos_specs(specs, "both", 2)["iops_limit"] == 50
    assert convert_qos_specs(specs, "both", 9)["iops_limit"] == 90
    assert not any(convert_qos_specs(specs, "front-end", 9).values())
    with pytest.raises(ValueError, match="read_iops_sec"):
        convert_qos_specs(specs, "back-end", 9)
    with pytest.raises(ValueError, match="total_iops_sec='-1'"):
        convert_qos_specs({"total_iops_sec": "-1"}, "both", 9)
