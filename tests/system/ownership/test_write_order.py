"""A write that a client abandons or resends never follows a later one of its other connections."""
import contextlib
import os
import re
import socket
import struct
import subprocess
from pathlib import Path

import nbd
import pytest

from cluster import MIB, wait_until
from harness import BLOCK_SIZE, make_block, require_condition
from ownership_support import connect_tls_client, get_address, wait_for_connection_count
from raw_nbd import DISCONNECT, OPTION_EXPORT_NAME, READ, TRIM, WRITE, RawClient

EXPORT_REPLY_SIZE = 10


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(capacity="256M")
    cluster.run_command("volume", "create", "v", "--size", "128M")
    return cluster


def open_export(cluster):
    client = RawClient(cluster.get_nbd_uri("v")).open_export()
    cluster.exit_stack.callback(client.socket.close)
    return client


def start_write(cluster, offset, data):
    """Sends a write on a new connection, without waiting for the chain to answer the negotiation.
    The reply to that has EXPORT_REPLY_SIZE bytes."""
    client = RawClient(cluster.get_nbd_uri("v"))
    cluster.exit_stack.callback(client.socket.close)
    client.send_option(OPTION_EXPORT_NAME, b"v")
    client.send_request(WRITE, offset, len(data), data)
    return client


def write_data(client, offset, data):
    assert client.call(WRITE, offset, len(data), data) == 0


def fill_socket(client, offsets, data):
    """Sends writes until the socket is full, and returns the offsets of the complete ones."""
    timeout = client.socket.gettimeout()
    client.socket.settimeout(2)
    sent_offsets = []
    with contextlib.suppress(TimeoutError):
        for offset in offsets:
            client.send_request(WRITE, offset, len(data), data)
            sent_offsets.append(offset)
    client.socket.settimeout(timeout)
    return sent_offsets


def wait_for_replies(client, reply_count):
    """Returns early if the gateway closes the connection."""
    with contextlib.suppress(ConnectionResetError), client.socket.makefile("rb") as stream:
        stream.read(16 * reply_count)


def open_loaded_connection(cluster):
    """Returns a connection on which bulk writes have opened a receive window of 16 MiB."""
    # In the test's own network namespace. Autotuning depends on the machine's load.
    Path("/proc/sys/net/ipv4/tcp_rmem").write_text(f"4096 {32 * MIB} {32 * MIB}")
    cluster.stop("gateway-1")
    cluster.up()
    client = open_export(cluster)
    for _ in range(12):
        write_data(client, 0, b"W" * 32 * MIB)
    output = subprocess.check_output(["ss", "-tnm", "src", get_address(cluster, "tcp")], text=True)
    require_condition(max(map(int, re.findall(r"rb(\d+)", output))) >= 16 * MIB, output)
    return client


@pytest.mark.parametrize("is_loaded", [True, False], ids=["large_window", "default_window"])
def test_abandoned_write_precedes_write_of_next_connection(cluster, is_loaded):
    request_size = 64 * 1024
    first_client = open_loaded_connection(cluster) if is_loaded else open_export(cluster)
    write_data(first_client, 0, make_block("A"))
    chain = cluster.get_chain("v")
    cluster.kill(*chain)
    offsets = fill_socket(first_client, range(32 * MIB, 128 * MIB, request_size),
                          b"O" * request_size)
    require_condition(not is_loaded or len(offsets) * request_size > 24 * MIB,
                      f"{len(offsets)} writes leave under 16 MiB that the gateway has not read")

    second_client = start_write(cluster, offsets[-1], make_block("N"))
    cluster.start(*chain)
    second_client.receive(EXPORT_REPLY_SIZE)
    assert second_client.receive_error() == 0
    wait_for_replies(first_client, len(offsets))
    assert second_client.read(offsets[-1], BLOCK_SIZE) == make_block("N")


@pytest.mark.parametrize("is_shut_down", [False, True], ids=["left_open", "shutdown"])
@pytest.mark.parametrize("is_already_open", [True, False], ids=["open", "new"])
def test_original_write_does_not_follow_its_resent_copy(cluster, is_already_open, is_shut_down):
    """The chain stalls while the first connection has a full queue of writes. The client abandons
    it and resends its last write "O" on the second. After that reply it writes "N" there."""
    payload = b"O" * 128 * 1024
    queue_depth = 128  # That of the Linux kernel client.
    first_client = open_export(cluster)
    write_data(first_client, 0, make_block("A"))
    if is_already_open:
        second_client = open_export(cluster)
        write_data(second_client, 0, make_block("A"))

    chain = cluster.get_chain("v")
    cluster.kill(*chain)
    offsets = fill_socket(first_client, range(0, queue_depth * len(payload), len(payload)), payload)
    if is_shut_down:  # As nbd_mark_nsock_dead() in the Linux kernel does.
        first_client.socket.shutdown(socket.SHUT_RDWR)
    if is_already_open:
        second_client.send_request(WRITE, offsets[-1], len(payload), payload)
    else:
        second_client = start_write(cluster, offsets[-1], payload)
    cluster.start(*chain)
    second_client.receive(0 if is_already_open else EXPORT_REPLY_SIZE)
    assert second_client.receive_error() == 0
    write_data(second_client, offsets[-1], make_block("N"))

    if is_shut_down:
        wait_for_connection_count(cluster, 1)
    else:
        wait_for_replies(first_client, len(offsets))
    assert second_client.read(offsets[-1], BLOCK_SIZE) == make_block("N")


@pytest.mark.parametrize("is_close_visible", [True, False])
def test_unread_writes_of_a_closed_connection_precede_those_of_the_next(cluster, is_close_visible):
    write_count = 700  # More than the gateway reads from one connection while none completes.
    client = open_export(cluster)
    write_data(client, 0, make_block("A"))
    chain = cluster.get_chain("v")
    cluster.pause(*chain)
    for _ in range(write_count):
        client.send_request(WRITE, 0, 512, b"O" * 512)
    if is_close_visible:
        client.socket.shutdown(socket.SHUT_WR)

    successor = start_write(cluster, 0, make_block("N"))
    cluster.resume(*chain)
    successor.receive(EXPORT_REPLY_SIZE)
    assert successor.receive_error() == 0
    if is_close_visible:
        wait_for_replies(client, write_count)
    else:
        assert [client.receive_error() for _ in range(write_count)] == [0] * write_count
    assert successor.read(0, BLOCK_SIZE) == make_block("N")


def test_write_does_not_wait_for_unread_reads_of_another_connection(cluster):
    """The reader takes no reply, so a write that waited for it would take 10 s."""
    reader, writer = open_export(cluster), open_export(cluster)
    write_data(writer, 0, make_block("A"))
    writer.socket.settimeout(5)
    for _ in range(2):  # The second batch stays in the socket of the paused connection.
        for _ in range(64):
            reader.send_request(READ, 0, MIB)
        wait_until(lambda: cluster.get_metric("gateway-1", "gateway_request_memory_bytes") >= MIB,
                   "replies wait in the gateway")
        write_data(writer, 0, make_block("B"))


def test_requests_before_disconnect_run_after_socket_is_closed(cluster):
    client = cluster.connect_client("v")
    block_count = 3000  # More requests than the gateway reads before its first reply fails.
    client.write_data(b"A" * block_count * BLOCK_SIZE, 0)
    requests = [(TRIM, index, index * BLOCK_SIZE, BLOCK_SIZE) for index in range(block_count)]
    os.write(client.handle.aio_get_fd(), b"".join(
        struct.pack(">IHHQQI", 0x25609513, 0, *request)
        for request in [*requests, (DISCONNECT, 0, 0, 0)]))
    client.handle = nbd.NBD()  # Closes the socket.
    reader = cluster.connect_client("v", "gateway-2")
    wait_until(lambda: b"A" not in reader.read_data(0, block_count), "every trim has run")


@pytest.mark.parametrize("sends_disconnect", [True, False])
def test_unread_tls_writes_run_only_before_disconnect(cluster, sends_disconnect):
    sector_count = 560  # The gateway stops reading at 512 requests.
    handle = connect_tls_client(cluster)
    handle.pwrite(b"A" * 512, 0)
    servers = cluster.get_chain("v")
    cluster.pause(*servers)
    for index in range(sector_count):
        handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"B" * 512)), index * 512)
        while handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
            handle.poll(100)
    if sends_disconnect:
        handle.aio_disconnect(0)
    address = get_address(cluster, "remote_tls")
    wait_until(lambda: subprocess.getoutput(f"ss -Htn dst {address}").split()[2] == "0",
               "the gateway's kernel has every byte")
    with socket.socket(fileno=os.dup(handle.aio_get_fd())) as duplicate:
        duplicate.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    del handle  # Resets the connection, as a close with unread replies does.
    wait_until(lambda: not subprocess.getoutput(f"ss -Htn src {address}"), "the reset has arrived")
    cluster.resume(*servers)
    wait_for_connection_count(cluster, 0)
    data = cluster.connect_client("v").read_data(0, sector_count // 8)
    assert (data == b"B" * 512 * sector_count) == sends_disconnect
