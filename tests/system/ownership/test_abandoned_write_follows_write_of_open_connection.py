"""Promise (docs/nbd.md, Lost connections): a write that a client abandons or resends never follows
a later one of its other connections.

A client has two connections. The first is throttled, and has a write of block 0 in its socket. The
client abandons that connection, and writes new data to block 0 on the second, which has written
before. The new write is acknowledged, and block 0 then holds the abandoned data.

Cause: only a connection's first write waits for the backlog of its siblings
(Connection::check_predecessors). A later write starts at once, and only its reply waits
(Connection::release_write_replies), so the abandoned write runs between the write and its reply.
That order is harmless only if the two writes have the same data.
"""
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


@pytest.mark.open_bug("open_connection-disconnect", "open_connection-left_open")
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
