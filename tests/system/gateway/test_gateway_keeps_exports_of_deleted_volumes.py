"""The client of an NVMe export ends with its volume."""
import time

import pytest

from harness import make_block, require_condition
from ownership_support import wait_until_serving
from raw_nvme import Controller

CLEANUP_SECONDS = 3


def restart_gateway(cluster):
    """The first new record after a start compacts the file."""
    cluster.stop("gateway-1")
    cluster.start("gateway-1")
    wait_until_serving(cluster)
    with cluster.connect("other") as handle:
        handle.pwrite(make_block("a"), 0)
    time.sleep(CLEANUP_SECONDS)


@pytest.mark.parametrize("deletes_export", [False, True], ids=["volume_deleted", "control"])
def test_gateway_forgets_the_export_of_a_deleted_volume(cluster, deletes_export):
    for name in ["exported", "other"]:
        cluster.run("volume", "create", name, "--size", "16M")
    controller = Controller(
        cluster.run_json("nvme", "create", "exported", "host", "--gateway", "gateway-1"))
    controller.write(make_block("a"))
    controller.close()
    client_file = cluster.directory / "data" / "gateway-1" / "clients"
    require_condition(b"NVMe export 1" in client_file.read_bytes(), "the export has no record")

    if deletes_export:
        cluster.run("nvme", "delete", "exported", "host")
    cluster.run("volume", "delete", "exported", "--force")
    time.sleep(CLEANUP_SECONDS)
    for _ in range(2):
        restart_gateway(cluster)

    record_count = client_file.read_bytes().count(b"NVMe export 1")
    assert record_count == 0
