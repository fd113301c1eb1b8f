"""A new gateway reads snapshots from the servers of 0.3.0, as after step 3 of the upgrade.

0.3.0 sends its `contention` in the byte of ReadReply that is now `is_snapshot_hidden`. The control
reads through the gateway that still runs 0.3.0.
"""
import nbd
import pytest

from harness import BLOCK_SIZE, CATENA_0_3_0_BINARY, CATENA_BINARY, make_block
from ownership_support import create_volume, restart_gateway


@pytest.mark.parametrize("gateway", ["gateway-2", "gateway-1"], ids=["control", "upgraded"])
def test_snapshot_is_readable_between_gateway_and_server_upgrade(start_cluster, gateway):
    cluster = start_cluster(binary=CATENA_0_3_0_BINARY)
    create_volume(cluster)
    cluster.connect_client("v").write_blocks("A", 0, 1)
    cluster.run_command("snapshot", "create", "v@base")
    cluster.binary = CATENA_BINARY
    restart_gateway(cluster)

    with cluster.connect("v@base", gateway) as handle:
        try:
            result = bytes(handle.pread(BLOCK_SIZE, 0))
        except nbd.Error as error:
            result = error.string

    assert result == make_block("A")
