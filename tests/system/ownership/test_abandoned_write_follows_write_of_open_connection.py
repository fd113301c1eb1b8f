"""A write that waits in an abandoned connection precedes a later one of another connection."""
import socket
import struct
import time

import nbd
import pytest

from harness import BLOCK_SIZE, make_block
from ownership_support import get_socket_uri, wait_for_connection_count
from raw_nbd import DISCONNECT, WRITE, RawClient

MIB = 1 << 20
SIMPLE_REPLY_SIZE = 16


class UnixClient(RawClient):
    def __init__(self, path, export):
        self.export = export
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.connect(path)
        self.receive(18)
        self.socket.sendall(struct.pack(">I", 3))


def open_connection(cluster):
    handle = nbd.NBD()
    handle.connect_uri(get_socket_uri(cluster))
    return handle


@pytest.mark.parametrize("ending", ["disconnect", "left_open"])
@pytest.mark.parametrize("is_already_open", [True, False], ids=["open_connection", "control"])
def test_acknowledged_write_outlasts_an_abandoned_one(cluster, is_already_open, ending):
    cluster.run_command("volume", "create", "v", "--size", "32M")
    cluster.run_command("volume", "update", "v", "--bandwidth-limit", "1M", "--burst-seconds", 0)
    first = UnixClient(cluster.get_node("gateway-1")["nbd_socket"], b"v").open_export()
    if is_already_open:
        second = open_connection(cluster)
        second.pwrite(make_block("A"), 0)

    # The second of these waits for memory, so the gateway stops reading the socket.
    first.send_request(WRITE, 8 * MIB, 4 * MIB - 65536, bytes(4 * MIB - 65536))
    first.send_request(WRITE, 16 * MIB, 128 * 1024, bytes(128 * 1024))
    first.send_request(WRITE, 0, BLOCK_SIZE, make_block("O"))
    if ending == "disconnect":
        first.send_request(DISCONNECT)
        first.socket.close()
    time.sleep(0.2)

    if not is_already_open:
        second = open_connection(cluster)
    second.pwrite(make_block("N"), 0)
    if ending == "disconnect":
        wait_for_connection_count(cluster, 1)
    else:
        first.receive(3 * SIMPLE_REPLY_SIZE)
    assert bytes(second.pread(BLOCK_SIZE, 0)[:1]) == b"N"
