"""The original of a write that is resent on another open connection overwrites no later write."""
import contextlib
import socket
import struct
import time

import pytest

from harness import BLOCK_SIZE, IO_TIMEOUT, make_block, require_condition

READ_COMMAND, WRITE_COMMAND = 0, 1
REQUEST_SIZE = 128 * 1024
QUEUE_DEPTH = 128  # That of the Linux kernel client.
REPLY_SIZE = 16


def receive_bytes(connection, byte_count):
    data = b""
    while len(data) < byte_count:
        chunk = connection.recv(byte_count - len(data))
        require_condition(chunk, "the gateway closed the connection")
        data += chunk
    return data


def open_export(cluster):
    """Returns a loopback TCP socket in the transmission phase of volume v."""
    host, port = cluster.get_node("gateway-1")["address"].rsplit(":", 1)
    connection = cluster.exit_stack.enter_context(socket.create_connection((host, port),
                                                                           IO_TIMEOUT))
    receive_bytes(connection, 18)
    connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 1) + b"v")
    receive_bytes(connection, 10)
    return connection


def send_request(connection, command, offset, length, payload=b""):
    connection.sendall(struct.pack(">IHHQQI", 0x25609513, 0, command, offset, offset,
                                   length) + payload)


def receive_reply(connection):
    error = struct.unpack(">IIQ", receive_bytes(connection, REPLY_SIZE))[1]
    require_condition(error == 0, f"the request failed with error={error}")


def write_data(connection, offset, data):
    send_request(connection, WRITE_COMMAND, offset, len(data), data)
    receive_reply(connection)


@pytest.mark.parametrize("abandonment", ["left_open", "shutdown"])
@pytest.mark.parametrize("is_already_open", [True, False],
                         ids=["open_connection", "control_new_connection"])
def test_original_write_does_not_follow_its_resent_copy(start_cluster, is_already_open,
                                                        abandonment):
    """The chain stalls while the first connection has a full queue of writes. The client abandons
    it and resends its last write "O" on the second. After that reply it writes "N" there."""
    cluster = start_cluster(capacity="128M")
    cluster.run_command("volume", "create", "v", "--size", "64M")
    first_connection = open_export(cluster)
    write_data(first_connection, 0, make_block("A"))
    if is_already_open:
        second_connection = open_export(cluster)
        write_data(second_connection, 0, make_block("A"))

    chain = cluster.get_chain("v")
    cluster.kill(*chain)
    payload = b"O" * REQUEST_SIZE
    first_connection.settimeout(2)
    with contextlib.suppress(TimeoutError):
        for index in range(QUEUE_DEPTH):
            send_request(first_connection, WRITE_COMMAND, index * REQUEST_SIZE, REQUEST_SIZE,
                         payload)
            last_offset = index * REQUEST_SIZE
    if abandonment == "shutdown":  # As nbd_mark_nsock_dead() in the Linux kernel does.
        first_connection.shutdown(socket.SHUT_RDWR)
    if not is_already_open:
        second_connection = open_export(cluster)
    send_request(second_connection, WRITE_COMMAND, last_offset, REQUEST_SIZE, payload)
    cluster.start(*chain)
    receive_reply(second_connection)
    write_data(second_connection, last_offset, make_block("N"))

    time.sleep(4)
    send_request(second_connection, READ_COMMAND, last_offset, BLOCK_SIZE)
    receive_reply(second_connection)
    character = chr(receive_bytes(second_connection, BLOCK_SIZE)[0])
    assert character == "N", f"the acknowledged write at offset={last_offset} was overwritten"


def test_write_does_not_wait_for_unread_reads_of_another_connection(cluster):
    """The reader takes no reply, so a write that waited for it would take 10 s."""
    cluster.run_command("volume", "create", "v", "--size", "64M")
    reader, writer = open_export(cluster), open_export(cluster)
    write_data(writer, 0, make_block("A"))
    writer.settimeout(5)
    for _ in range(2):  # The second batch stays in the socket of the paused connection.
        for _ in range(64):
            send_request(reader, READ_COMMAND, 0, 1 << 20)
        time.sleep(0.5)
        write_data(writer, 0, make_block("B"))
