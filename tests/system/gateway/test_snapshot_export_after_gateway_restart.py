"""The export of a snapshot reconnects to a gateway that has restarted in a config outage."""
import contextlib

import pytest

from harness import BLOCK_SIZE, CONFIG_NODES, make_block, require_condition, wait_until
from raw_nvme import Controller, NvmeError

RECONNECT_TIMEOUT = 25


@pytest.mark.parametrize("source", ["v@s", "v"], ids=["snapshot", "control_volume"])
def test_export_reconnects_without_the_config_service(cluster, source):
    cluster.run("volume", "create", "v", "--size", "16M")
    with cluster.connect("v", "gateway-2") as handle:
        handle.pwrite(make_block("a"), 0)
    cluster.run("snapshot", "create", "v@s")
    export = cluster.run_json("nvme", "create", source, "host", "--gateway", "gateway-1")
    controller = Controller(export)
    require_condition(controller.read(BLOCK_SIZE) == make_block("a"), "the first read is wrong")

    cluster.kill(*CONFIG_NODES, "gateway-1")
    cluster.start("gateway-1")

    def try_read():
        with contextlib.suppress(ConnectionError, NvmeError):
            return Controller(export).read(BLOCK_SIZE) == make_block("a")

    assert wait_until(try_read, RECONNECT_TIMEOUT), f"no reconnect within {RECONNECT_TIMEOUT} s"
