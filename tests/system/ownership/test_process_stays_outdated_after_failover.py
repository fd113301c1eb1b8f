"""A process that has written again after a lost connection, and disconnected, is a new client."""
import contextlib

import nbd
import pytest

from ownership_support import (create_volume, restart_gateway, start_reader, start_writer,
                               wait_for_owner)


@pytest.mark.open_bug("other_gateway")
@pytest.mark.parametrize("gateway", ["gateway-2", "gateway-1"], ids=["other_gateway", "control"])
def test_process_writes_after_its_clean_disconnect(cluster, gateway):
    create_volume(cluster)
    lost_connection = cluster.connect_client("v")
    lost_connection.read_data(0, 2)
    restart_gateway(cluster)
    client = cluster.connect_client("v", gateway)
    client.write_blocks("A", 0, 1)
    client.handle.shutdown()
    start_writer(cluster, "N", gateway=gateway).quit_process()
    wait_for_owner(cluster, None)

    with contextlib.suppress(nbd.Error):
        cluster.connect_client("v", gateway).write_blocks("B", 0, 1)

    assert start_reader(cluster).read_character() == "B"
