"""An abandoned write precedes those of the next connection, however much TCP has buffered."""
import contextlib
import re
import socket
import struct
import subprocess
import time
from pathlib import Path

import nbd
import pytest

from harness import BLOCK_SIZE, IO_TIMEOUT, make_block, require_condition

MIB = 1 << 20
REQUEST_SIZE = 64 * 1024
BACKLOG_START = 32 * MIB


def receive_bytes(connection, byte_count):
    return connection.recv(byte_count, socket.MSG_WAITALL)


def open_export(host, port):
    """Returns a blocking socket with default options, in the transmission phase of volume v."""
    connection = socket.create_connection((host, port))
    receive_bytes(connection, 18)
    connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 1) + b"v")
    receive_bytes(connection, 10)
    return connection


def encode_write(offset, data):
    return struct.pack(">IHHQQI", 0x25609513, 0, 1, offset, offset, len(data)) + data


def get_receive_buffer_size(host, port):
    output = subprocess.check_output(["ss", "-tnm", "src", f"{host}:{port}"], text=True)
    return max(map(int, re.findall(r"rb(\d+)", output)))


def open_loaded_connection(host, port, min_buffer_size):
    """Returns a connection on which bulk writes have opened the receive window."""
    request = encode_write(0, b"W" * (32 * MIB))
    for _ in range(20):
        connection = open_export(host, port)
        for _ in range(12):
            connection.sendall(request)
        receive_bytes(connection, 12 * 16)
        if get_receive_buffer_size(host, port) >= min_buffer_size:
            return connection
        connection.close()
    require_condition(False, f"the receive buffer did not reach {min_buffer_size} bytes")


@pytest.mark.parametrize("is_loaded", [True, False], ids=["trigger", "control"])
def test_abandoned_write_precedes_write_of_next_connection(start_cluster, is_loaded):
    if is_loaded:  # In the test's own network namespace. Autotuning depends on the machine's load.
        Path("/proc/sys/net/ipv4/tcp_rmem").write_text(f"4096 {32 * MIB} {32 * MIB}")
    cluster = start_cluster(capacity="256M")
    cluster.run_command("volume", "create", "v", "--size", "128M")
    host, port = cluster.get_node("gateway-1")["address"].rsplit(":", 1)
    first_connection = (open_loaded_connection(host, port, 16 * MIB) if is_loaded
                        else open_export(host, port))
    cluster.exit_stack.callback(first_connection.close)

    # The chain stalls, and the client sends until its socket is full.
    chain = cluster.get_chain("v")
    cluster.kill(*chain)
    first_connection.settimeout(2)
    sent_count = 0
    with contextlib.suppress(TimeoutError):
        while True:
            offset = BACKLOG_START + sent_count * REQUEST_SIZE
            first_connection.sendall(encode_write(offset, b"O" * REQUEST_SIZE))
            sent_count += 1
    require_condition(not is_loaded or sent_count * REQUEST_SIZE > 24 * MIB,
                      f"sent_count={sent_count} leaves under 16 MiB that the gateway has not read")
    last_offset = BACKLOG_START + (sent_count - 1) * REQUEST_SIZE  # Of the last complete request.

    # The client abandons the connection, and writes newer data through another one.
    handle = nbd.NBD()
    handle.set_export_name("v")
    handle.connect_tcp(host, port)
    cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(make_block("N"))), last_offset)
    cluster.start(*chain)
    deadline = time.monotonic() + IO_TIMEOUT
    while not handle.aio_command_completed(cookie):
        require_condition(time.monotonic() < deadline, "the new write was not acknowledged")
        handle.poll(100)
    time.sleep(3)
    character = chr(handle.pread(BLOCK_SIZE, last_offset)[0])
    print(f"sent_mib={sent_count * REQUEST_SIZE / MIB} character={character}")
    assert character == "N", "the abandoned write replaced an acknowledged write"
