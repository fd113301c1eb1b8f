"""A server with nearly 8,192 replicas accepts a snapshot while it has free slots."""
import time

import pytest


@pytest.mark.parametrize("volume_count", [pytest.param(8183, id="control"), 8184])
def test_snapshot_is_created(start_cluster, volume_count):
    cluster = start_cluster(capacity="4G")
    cluster.run_command("volume", "create", "v", "--size", "1G", "--count", volume_count)
    time.sleep(3)  # Until the servers have reported their replicas.

    result = cluster.run_process("snapshot", "create", "v0@nightly")

    assert result.returncode == 0, result.stderr
