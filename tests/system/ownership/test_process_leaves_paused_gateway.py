"""A connection to a paused gateway counts as lost once its process has closed the socket."""
import contextlib

import nbd
import pytest

from ownership_support import (create_volume, get_socket_uri, restart_gateway, start_reader,
                               start_writer, wait_for_connection_count, wait_for_owner)

LISTENERS = ["unix", "tcp"]


def open_readers(cluster, listener, count):
    """Dropping a handle closes its socket without NBD_CMD_DISC."""
    volume_id = cluster.run_json("volume", "show", "v")["id"]
    uri = get_socket_uri(cluster) if listener == "unix" else cluster.get_nbd_uri(f"v:{volume_id}")
    handles = [nbd.NBD() for _ in range(count)]
    for handle in handles:
        handle.connect_uri(uri)
        handle.pread(4096, 0)
    return handles


def write_and_disconnect(cluster, character):
    client = cluster.connect_client("v", "gateway-2")
    try:
        client.write_blocks(character, 0, 1)
    finally:
        client.handle.shutdown()


def let_another_client_write(cluster):
    start_writer(cluster, "N", gateway="gateway-2").quit_process()
    wait_for_owner(cluster, None)


@pytest.mark.parametrize("event", ["stays_paused", "resumes", "restarts"])
@pytest.mark.parametrize("listener", LISTENERS)
def test_closed_connections_no_longer_count(cluster, listener, event):
    create_volume(cluster)
    handles = open_readers(cluster, listener, 3)
    handles.pop().shutdown()
    wait_for_connection_count(cluster, 2)
    cluster.pause("gateway-1")
    handles.clear()
    write_and_disconnect(cluster, "A")
    if event == "resumes":
        cluster.resume("gateway-1")
        wait_for_connection_count(cluster, 0)
    elif event == "restarts":
        restart_gateway(cluster)
    let_another_client_write(cluster)

    write_and_disconnect(cluster, "B")

    assert start_reader(cluster, gateway="gateway-2").read_character() == "B"


@pytest.mark.parametrize("connection_count", [2, 40], ids=["listed", "unlisted"])
@pytest.mark.parametrize("listener", LISTENERS)
def test_connection_that_was_open_at_the_disconnect_still_counts(cluster, listener,
                                                                 connection_count):
    """The process may hold what it has read on that connection."""
    create_volume(cluster)
    handles = open_readers(cluster, listener, connection_count)
    cluster.pause("gateway-1")
    del handles[:-1]
    write_and_disconnect(cluster, "A")
    let_another_client_write(cluster)
    handles.clear()
    cluster.resume("gateway-1")
    wait_for_connection_count(cluster, 0)

    with pytest.raises(nbd.Error, match="EPERM"):
        write_and_disconnect(cluster, "X")


def test_closed_connection_counts_again_if_it_returns(cluster):
    create_volume(cluster)
    handles = open_readers(cluster, "unix", 1)
    cluster.pause("gateway-1")
    handles.clear()
    write_and_disconnect(cluster, "A")
    let_another_client_write(cluster)
    cluster.resume("gateway-1")

    with pytest.raises(nbd.Error, match="EPERM"):
        cluster.connect_client("v").write_blocks("X", 0, 1)
    with pytest.raises(nbd.Error, match="EPERM"):
        write_and_disconnect(cluster, "X")


@pytest.mark.open_bug
def test_more_closed_connections_than_the_index_lists_no_longer_count(cluster):
    create_volume(cluster)
    handles = open_readers(cluster, "unix", 40)
    cluster.pause("gateway-1")
    handles.clear()
    write_and_disconnect(cluster, "A")
    let_another_client_write(cluster)

    with contextlib.suppress(nbd.Error):
        write_and_disconnect(cluster, "B")

    assert start_reader(cluster, gateway="gateway-2").read_character() == "B"
