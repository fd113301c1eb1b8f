"""A creation that lacks a third server names that cause, and not the config service."""
import pytest

from harness import require_condition
from metadata_support import get_status, require_status


@pytest.mark.parametrize("server_count", [4, 3], ids=["control_spare_server", "no_spare_server"])
def test_creation_succeeds_or_names_the_missing_server(start_cluster, server_count):
    cluster = start_cluster(server_count=server_count)
    cluster.stop("storage-3")
    require_status(cluster, lambda status: status["servers"]["unreachable"] == 1, "an outage")

    result = cluster.run_process("volume", "create", "v", "--size", "1M")
    require_condition(get_status(cluster) is not None, "the config service has no leader")
    is_cause_named = "3 servers" in result.stderr and "config service is" not in result.stderr
    assert result.returncode == 0 or is_cause_named, result
