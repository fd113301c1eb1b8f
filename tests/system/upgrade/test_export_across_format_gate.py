"""The export of a detached volume succeeds although the zone changes to format 4 meanwhile.

The control restarts the same server without upgrading it, so the zone stays at format 3.
"""
import concurrent.futures

import pytest

from harness import (CATENA_0_3_0_BINARY, CATENA_BINARY, CONFIG_NODES, CURRENT_FORMAT, IO_TIMEOUT,
                     require_condition, wait_until)
from metadata_support import wait_for_status

CONTENT = b"A" * (1 << 20)


@pytest.mark.parametrize("last_binary", [CATENA_0_3_0_BINARY, CATENA_BINARY],
                         ids=["control", "gate_opens"])
def test_unwritten_volume_is_exported_during_the_last_restart(start_cluster, last_binary):
    cluster = start_cluster(binary=CATENA_0_3_0_BINARY)
    cluster.run_command("volume", "create", "v", "--size", len(CONTENT))
    with cluster.connect("v") as handle:
        handle.pwrite(CONTENT, 0)
    cluster.binary = CATENA_BINARY
    nodes = ["gateway-1", "gateway-2", *CONFIG_NODES[:3], "storage-1", "storage-2"]
    cluster.stop(*nodes)
    cluster.start(*nodes)
    require_condition(cluster.wait_for_health(), f"not healthy after the upgrade of {nodes}")
    cluster.run_command("volume", "update", "v", "--bandwidth-limit", "8K", "--burst-seconds", 0)
    image = cluster.directory / "v.raw"

    with concurrent.futures.ThreadPoolExecutor() as executor:
        export = executor.submit(cluster.run_process, "volume", "export", "v", image)
        require_condition(
            wait_until(lambda: list(cluster.directory.glob("v.raw.partial-*/*")), IO_TIMEOUT),
            "the export has not started its copy")
        cluster.binary = last_binary
        cluster.stop("storage-3")
        cluster.start("storage-3")
        cluster.binary = CATENA_BINARY
        expected_format = CURRENT_FORMAT if last_binary == CATENA_BINARY else 3
        require_condition(
            wait_for_status(cluster, lambda status: status["config"]["format"] == expected_format),
            f"the zone has not reached format={expected_format}")
        require_condition(not export.done(), "the export has ended before the restart")
        cluster.run_command("volume", "update", "v", "--bandwidth-limit", "1G")
        result = export.result()

    assert result.returncode == 0, result.stderr
    assert image.read_bytes() == CONTENT
