"""A process that has written again after a lost connection, and disconnected, is a new client."""
import contextlib

import nbd
import pytest

from ownership_support import (create_volume, restart_gateway, start_reader, start_writer,
                               wait_for_connection_count, wait_for_owner, wait_until_serving)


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


def write_and_disconnect(cluster, character):
    client = cluster.connect_client("v", "gateway-2")
    client.write_blocks(character, 0, 1)
    client.handle.shutdown()


def let_another_client_write(cluster):
    start_writer(cluster, "N", gateway="gateway-2").quit_process()
    wait_for_owner(cluster, None)


@pytest.mark.parametrize("event",
                         ["gateway_down", "later_restart", "closed_socket", "paused_gateway"])
def test_lost_connection_no_longer_counts_on_other_gateways(cluster, event):
    create_volume(cluster)
    lost_connection = cluster.connect_client("v")
    lost_connection.read_data(0, 2)
    if event == "closed_socket":
        lost_connection.handle = nbd.NBD()
        wait_for_connection_count(cluster, 0)
    elif event == "paused_gateway":
        cluster.pause("gateway-1")
        lost_connection.handle = nbd.NBD()
    else:
        cluster.kill("gateway-1")
    write_and_disconnect(cluster, "A")
    if event == "later_restart":
        cluster.start("gateway-1")
        wait_until_serving(cluster)
    elif event == "paused_gateway":
        cluster.resume("gateway-1")
        wait_for_connection_count(cluster, 0)
    let_another_client_write(cluster)

    with contextlib.suppress(nbd.Error):
        write_and_disconnect(cluster, "B")

    assert start_reader(cluster, gateway="gateway-2").read_character() == "B"


@pytest.mark.parametrize("event", ["stays_open", "returns", "no_write"])
def test_first_connection_still_counts(cluster, event):
    """The process may hold what it has read on that connection."""
    create_volume(cluster)
    first_connection = cluster.connect_client("v")
    first_connection.read_data(0, 2)
    if event != "stays_open":
        restart_gateway(cluster)
    if event == "no_write":
        reader = cluster.connect_client("v", "gateway-2")
        reader.read_data(0, 2)
        reader.handle.shutdown()
    else:
        write_and_disconnect(cluster, "A")
    let_another_client_write(cluster)

    if event == "returns":
        returned_connection = cluster.connect_client("v")
        with pytest.raises(nbd.Error, match="EPERM"):
            returned_connection.write_blocks("X", 0, 1)
    with pytest.raises(nbd.Error, match="EPERM"):
        write_and_disconnect(cluster, "X")
