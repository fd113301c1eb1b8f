"""Open bug: a write that waits in a local proxy follows a write of its client's next connection.

The passing tests are what a fix must preserve for a client that abandons nothing.
"""
import contextlib
import socket
import struct
import threading

import pytest

from cluster import MIB, wait_until
from harness import BLOCK_SIZE, make_block, require_condition
from ownership_support import create_volume, wait_for_connection_count
from raw_nbd import DISCONNECT, READ, WRITE, RawClient

REPLY_SIZE = 16
# A request of 1 MiB takes over 4 minutes, so a backlog lasts until the test raises the limit.
LOW_BANDWIDTH_LIMIT = "4K"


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


def start_backlog(cluster, first_command, first_command_count=10):
    """Returns a proxy that holds a write of "O", behind more than the gateway can see."""
    proxy = BufferingProxy(cluster)
    commands = [first_command] * first_command_count + [WRITE] * 4
    proxy.forward_requests(b"".join([
        *(encode_request(command, MIB, MIB, bytes(MIB if command == WRITE else 0))
          for command in commands),
        encode_request(WRITE, 0, BLOCK_SIZE, make_block("O")), encode_request(DISCONNECT)]))
    return proxy


def open_connection(cluster):
    client = RawClient(cluster.get_nbd_uri("v")).open_export()
    cluster.exit_stack.callback(client.socket.close)
    return client


def limit_bandwidth(cluster, limit):
    cluster.run_command("volume", "update", "v", "--bandwidth-limit", limit, "--burst-seconds", 0)


def wait_for_memory(cluster, byte_count):
    wait_until(lambda: cluster.get_metric("gateway-1", "gateway_request_memory_bytes")
               >= byte_count, f"the gateway has admitted requests of {byte_count} bytes")


def wait_for_paused_connection(cluster):
    wait_until(lambda: cluster.get_metric("gateway-1", "gateway_memory_waiting_connections"),
               "the gateway has stopped reading a socket")


@pytest.mark.open_bug
@pytest.mark.parametrize("command, command_count", [(WRITE, 10), (READ, 10), (READ, 32)],
                         ids=["behind_writes", "behind_reads", "behind_32_mib_of_reads"])
def test_abandoned_write_precedes_first_write_of_new_connection(cluster, command, command_count):
    create_volume(cluster)
    limit_bandwidth(cluster, LOW_BANDWIDTH_LIMIT)
    start_backlog(cluster, command, command_count).discard_replies()
    wait_for_paused_connection(cluster)

    client = open_connection(cluster)
    client.send_request(WRITE, 0, BLOCK_SIZE, make_block("N"))
    limit_bandwidth(cluster, "64M")
    require_condition(client.receive_error() == 0, "the new connection's write failed")

    wait_for_connection_count(cluster, 1)
    assert client.read(0, BLOCK_SIZE)[:1] == b"N"


def test_handshakes_end_beside_a_backlog(cluster):
    create_volume(cluster)
    limit_bandwidth(cluster, LOW_BANDWIDTH_LIMIT)
    start_backlog(cluster, WRITE).discard_replies()
    wait_for_paused_connection(cluster)

    for _ in range(3):
        open_connection(cluster)

    wait_for_paused_connection(cluster)
    wait_for_connection_count(cluster, 4)


def test_later_write_of_older_connection_does_not_close_it(cluster):
    """The client has one thread, abandons nothing, and never has two writes in flight."""
    create_volume(cluster)
    first = BufferingProxy(cluster)
    read_count = 12
    first.socket.sendall(encode_request(READ, MIB, MIB) * read_count)
    wait_for_memory(cluster, 8 * MIB)
    second = open_connection(cluster)

    assert second.call(WRITE, 0, BLOCK_SIZE, make_block("A")) == 0
    first.send_request(WRITE, 0, BLOCK_SIZE, make_block("B"))

    first.receive(read_count * (REPLY_SIZE + MIB) + REPLY_SIZE)
    assert second.read(0, BLOCK_SIZE)[:1] == b"B"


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


@pytest.mark.open_bug
def test_abandoned_write_behind_unread_replies_does_not_follow_a_later_one(cluster):
    create_volume(cluster)
    proxy = start_backlog(cluster, READ)
    wait_for_memory(cluster, 8 * MIB)

    client = open_connection(cluster)
    client.send_request(WRITE, 0, BLOCK_SIZE, make_block("N"))
    proxy.discard_replies()
    require_condition(client.receive_error() == 0, "the new connection's write failed")

    wait_for_connection_count(cluster, 1)
    assert client.read(0, BLOCK_SIZE)[:1] == b"N"
