"""A failed command prints one line that names the cause.

In a zone of three servers, one is stopped for patching. `volume create`, `clone` and `import` then
print nothing for 30 s, and fail with "the config service is unavailable", although all of its
replicas work. In some runs the rest of the line is "config-3 is not the config leader, config-1
is", and the lack of a third server is not mentioned at all.

Cause: the leader refuses the placement with the error code of an unavailable service. The admin
client therefore repeats the request on all replicas until its timeout, and reports the last
answer, which may be a follower's redirect.
"""
import pytest

from harness import require_condition
from metadata_support import get_status, require_status


@pytest.mark.open_bug("no_spare_server")
@pytest.mark.parametrize("server_count", [4, 3], ids=["control_spare_server", "no_spare_server"])
def test_creation_succeeds_or_names_the_missing_server(start_cluster, server_count):
    cluster = start_cluster(server_count=server_count)
    cluster.stop("storage-3")
    require_status(cluster, lambda status: status["servers"]["unreachable"] == 1, "an outage")

    result = cluster.run_process("volume", "create", "v", "--size", "1M")
    require_condition(get_status(cluster) is not None, "the config service has no leader")
    is_cause_named = "3 servers" in result.stderr and "config service is" not in result.stderr
    assert result.returncode == 0 or is_cause_named, result
