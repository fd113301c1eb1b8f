"""A TLS client that does not read its replies keeps its connection, unless its host is dead."""
import time

import nbd
import pytest

from harness import BLOCK_SIZE, wait_until
from ownership_support import connect_tls_client, create_volume
from packet_filter import add_filter_rules

PAUSE_SECONDS = 150
READ_SIZE = 16 << 20


@pytest.mark.parametrize("listener", ["remote_tls", "local_tls"])
def test_paused_client_keeps_its_connection(cluster, listener):
    """No other connection exists, so none needs the memory of the reply."""
    create_volume(cluster)
    handle = connect_tls_client(cluster, listener)
    cookie = handle.aio_pread(nbd.Buffer(READ_SIZE), 0)
    time.sleep(PAUSE_SECONDS)
    try:
        while not handle.aio_command_completed(cookie):
            handle.poll(1000)
    except nbd.Error as error:
        raise AssertionError(f"the connection was closed: {error}") from error
    assert handle.pread(BLOCK_SIZE, 0) == bytes(BLOCK_SIZE)


def test_connection_with_an_unacknowledged_reply_is_closed(cluster):
    create_volume(cluster)
    handle = connect_tls_client(cluster)
    port = cluster.get_node("gateway-1")["nbd_tls_address"].rsplit(":", 1)[1]
    handle.pread(BLOCK_SIZE, 0)
    add_filter_rules(f"tcp sport {port} drop")
    handle.aio_pread(nbd.Buffer(BLOCK_SIZE), 0)
    add_filter_rules(f"tcp dport {port} drop")
    assert wait_until(lambda: cluster.get_metric("gateway-1", "gateway_connections") == 0,
                      PAUSE_SECONDS, interval=2)
