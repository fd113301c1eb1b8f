"""A write that waits in a local proxy never follows a write of its client's next connection."""
import contextlib
import socket
import struct
import threading

import pytest

from cluster import MIB, wait_until
from harness import BLOCK_SIZE, make_block
from ownership_support import create_volume, wait_for_connection_count
from raw_nbd import DISCONNECT, OPTION_EXPORT_NAME, READ, WRITE, RawClient

EXPORT_REPLY_SIZE = 10
REPLY_SIZE = 16


class BufferingProxy(RawClient):
    """A connection to the Unix socket that accepts requests at once, and forwards them in order."""

    def __init__(self, cluster):
        self.export = b"v"
        self.socket = cluster.exit_stack.enter_context(socket.socket(socket.AF_UNIX))
        self.socket.connect(cluster.get_node("gateway-1")["nbd_socket"])
        self.receive(18)
        self.socket.sendall(struct.pack(">I", 3))
        self.open_export()

    def forward_requests(self, requests):
        def send_requests():
            with contextlib.suppress(OSError):
                self.socket.sendall(requests)

        threading.Thread(target=send_requests, daemon=True).start()

    def discard_replies(self):
        def receive_replies():
            with contextlib.suppress(OSError), self.socket:
                while self.socket.recv(MIB):
                    pass

        threading.Thread(target=receive_replies, daemon=True).start()


def encode_request(command, offset=0, length=0, payload=b""):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, 1, offset, length) + payload


def start_backlog(cluster, first_command):
    """Returns a proxy that holds a write of "O", behind more than the gateway can see."""
    proxy = BufferingProxy(cluster)
    commands = [first_command] * 10 + [WRITE] * 4
    proxy.forward_requests(b"".join([
        *(encode_request(command, index * MIB, MIB, bytes(MIB if command == WRITE else 0))
          for index, command in enumerate(commands, 1)),
        encode_request(WRITE, 0, BLOCK_SIZE, make_block("O")), encode_request(DISCONNECT)]))
    return proxy


def start_connection(cluster):
    """Returns a client that has yet to receive the end of its handshake."""
    client = RawClient(cluster.get_nbd_uri("v"))
    cluster.exit_stack.callback(client.socket.close)
    client.send_option(OPTION_EXPORT_NAME, b"v")
    wait_for_connection_count(cluster, 2)
    return client


def limit_bandwidth(cluster, limit):
    cluster.run_command("volume", "update", "v", "--bandwidth-limit", limit, "--burst-seconds", 0)


def wait_for_memory(cluster, byte_count):
    wait_until(lambda: cluster.get_metric("gateway-1", "gateway_request_memory_bytes")
               >= byte_count, f"the gateway has admitted requests of {byte_count} bytes")


@pytest.mark.parametrize("command", [WRITE, READ], ids=["behind_writes", "behind_reads"])
def test_abandoned_write_precedes_first_write_of_new_connection(cluster, command):
    create_volume(cluster)
    limit_bandwidth(cluster, "64K")
    start_backlog(cluster, command).discard_replies()
    wait_until(lambda: cluster.get_metric("gateway-1", "gateway_memory_waiting_connections"),
               "the gateway has stopped reading the proxy's socket")

    client = start_connection(cluster)
    limit_bandwidth(cluster, "8M")
    client.receive(EXPORT_REPLY_SIZE)
    assert client.call(WRITE, 0, BLOCK_SIZE, make_block("N")) == 0

    wait_for_connection_count(cluster, 1)
    assert client.read(0, BLOCK_SIZE)[:1] == b"N"


def test_third_connection_does_not_make_the_second_close_the_first(cluster):
    create_volume(cluster)
    first = BufferingProxy(cluster)
    second = RawClient(cluster.get_nbd_uri("v")).open_export()
    cluster.exit_stack.callback(second.socket.close)
    read_count = 12
    first.socket.sendall(encode_request(READ, MIB, MIB) * read_count)
    wait_for_memory(cluster, 8 * MIB)
    RawClient(cluster.get_nbd_uri("v")).open_export().socket.close()

    assert second.call(WRITE, 0, BLOCK_SIZE, make_block("A")) == 0
    first.send_request(WRITE, 0, BLOCK_SIZE, make_block("B"))

    first.receive(read_count * (REPLY_SIZE + MIB) + REPLY_SIZE)
    assert second.read(0, BLOCK_SIZE)[:1] == b"B"


def test_abandoned_write_behind_unread_replies_does_not_follow_a_later_one(cluster):
    create_volume(cluster)
    proxy = start_backlog(cluster, READ)
    wait_for_memory(cluster, 8 * MIB)

    client = start_connection(cluster)
    client.receive(EXPORT_REPLY_SIZE)
    client.send_request(WRITE, 0, BLOCK_SIZE, make_block("N"))
    proxy.discard_replies()
    assert client.receive_error() == 0

    wait_for_connection_count(cluster, 1)
    assert client.read(0, BLOCK_SIZE)[:1] == b"N"
