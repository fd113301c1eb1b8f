"""The requests before NBD_CMD_DISC run even if the client closes its socket without waiting."""
import os
import socket
import struct
import time

import nbd
import pytest

from fencing_support import connect_tls_client, create_tls_volume
from harness import require_condition, wait_until


def test_requests_before_disconnect_run_after_socket_is_closed(cluster):
    cluster.run_command("volume", "create", "v", "--size", "16M")
    client = cluster.connect_client("v")
    block_count = 3000  # More requests than the gateway reads before its first reply fails.
    client.write_data(b"A" * block_count * 4096, 0)
    requests = [(4, index, index * 4096, 4096) for index in range(block_count)] + [(2, 0, 0, 0)]
    os.write(client.handle.aio_get_fd(),
             b"".join(struct.pack(">IHHQQI", 0x25609513, 0, *request) for request in requests))
    client.handle = nbd.NBD()  # Closes the socket.
    reader = cluster.connect_client("v", "gateway-2")
    assert wait_until(lambda: b"A" not in reader.read_data(0, block_count), 10)


@pytest.mark.parametrize("sends_disconnect", [True, False])
def test_unread_tls_writes_run_only_before_disconnect(cluster, sends_disconnect):
    """The gateway stops reading at 512 requests."""
    handle = connect_tls_client(cluster, create_tls_volume(cluster)["host"])
    handle.pwrite(b"A" * 512, 0)
    servers = cluster.get_chain("v")
    cluster.pause(*servers)
    sector_count = 560
    for index in range(sector_count):
        handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"B" * 512)), index * 512)
        while handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
            handle.poll(100)
    if sends_disconnect:
        handle.aio_disconnect(0)
    time.sleep(1)
    with socket.socket(fileno=os.dup(handle.aio_get_fd())) as duplicate:
        duplicate.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    del handle  # Resets the connection, as a close with unread replies does.
    time.sleep(1)
    cluster.resume(*servers)
    require_condition(cluster.wait_for_health(), "not healthy after the pause")
    data = cluster.connect_client("v").read_data(0, sector_count // 8)
    assert (data == b"B" * 512 * sector_count) == sends_disconnect
