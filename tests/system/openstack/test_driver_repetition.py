"""The Cinder driver's operations, each called twice, as after a crash of the volume service."""

import pytest

from catena_cinder.api_client import ApiClient, ApiError, ClusterFile
from catena_cinder.backend import Backend, NewVolume
from catena_cinder.limits import convert_qos_specs
from cluster import MIB, TIMEOUT_SECONDS

pytestmark = pytest.mark.host_environment


def call_twice(function, *arguments):
    result = function(*arguments)
    assert function(*arguments) == result
    return result


def test_each_operation_can_be_repeated(cluster):
    backend = Backend(ApiClient(ClusterFile.load(cluster.cluster_file), TIMEOUT_SECONDS))
    for _ in range(2):  # The second volume reuses the name.
        call_twice(backend.create_volume, NewVolume("v", MIB, "t", {}))
        call_twice(backend.update_volume, "v", {"size_bytes": 2 * MIB})
        exports = [call_twice(backend.create_export, "v", host) for host in "abc"]
        assert [export["handover"] for export in exports] == [False, True, True]
        call_twice(backend.delete_exports, "v", "a")
        assert backend.get_volume("v")["nvme_exports"] == exports[1:]
        call_twice(backend.delete_exports, "v", None)
        assert backend.get_volume("v")["nvme_exports"] == []
        call_twice(backend.delete_volume, "v")
        backend.delete_exports("v", "a")
        assert cluster.run_json("volume", "list") == []

    cluster.create_volume("other")
    with pytest.raises(ApiError, match="already exists"):
        backend.create_volume(NewVolume("other", MIB, "t", {}))
    with pytest.raises(ApiError, match="does not exist"):
        backend.get_volume("other/position")


def test_qos_specs_apply_only_where_catena_is_their_consumer():
    specs = {"total_iops_sec_per_gb": "10", "total_iops_sec_per_gb_min": "50", "read_iops_sec": "1"}
    assert convert_qos_specs(specs, "both", 2)["iops_limit"] == 50
    assert convert_qos_specs(specs, "both", 9)["iops_limit"] == 90
    assert not any(convert_qos_specs(specs, "front-end", 9).values())
    with pytest.raises(ValueError, match="read_iops_sec"):
        convert_qos_specs(specs, "back-end", 9)
    with pytest.raises(ValueError, match="total_iops_sec='-1'"):
        convert_qos_specs({"total_iops_sec": "-1"}, "both", 9)
