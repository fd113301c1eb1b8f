"""A fenced TLS client stays fenced when its TCP proxy closes its connection in order."""
import contextlib
import select
import socket
import struct
import threading
import time

import pytest

from harness import HELD_REQUEST_TIMEOUT, parse_qemu_arguments, require_condition, wait_until


class TcpProxy:
    """Relays each connection to `target_address` without decrypting it."""

    def __init__(self, target_address):
        self.target_address = target_address
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.sockets = []
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                pair = [self.listener.accept()[0], socket.create_connection(self.target_address)]
                self.sockets += pair
                threading.Thread(target=self.relay_bytes, args=pair, daemon=True).start()

    @staticmethod
    def relay_bytes(client, server):
        with contextlib.suppress(OSError, ValueError):
            while True:
                for source in select.select([client, server], [], [], 0.05)[0]:
                    if not (data := source.recv(65536)):
                        return
                    (server if source is client else client).sendall(data)

    def close_connections(self, is_reset=False):
        while self.sockets:
            connection = self.sockets.pop()
            if is_reset:
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            connection.close()


def start_vm_behind_proxy(cluster):
    cluster.run_command("volume", "create", "v", "--size", "4M")
    cluster.run_command("credential", "create", "host1", "--tenant", "default",
                        "--psk-file", cluster.directory / "keys.psk")
    arguments = cluster.get_qemu_arguments("v", "gateway-1", "--tls-dir", cluster.directory,
                                           "--psk-identity", "host1")
    server = parse_qemu_arguments(arguments)[1]["server"]
    proxy = TcpProxy((server["host"], int(server["port"])))
    cluster.exit_stack.callback(proxy.listener.close)
    cluster.exit_stack.callback(proxy.close_connections)
    return cluster.start_qemu(arguments, dict(server, host="127.0.0.1",
                                              port=str(proxy.listener.getsockname()[1]))), proxy


@pytest.mark.parametrize("fence", ["later_writer", "volume_attach"])
@pytest.mark.parametrize("is_reset", [False, True], ids=["orderly_close", "control_reset"])
def test_fenced_tls_client_stays_fenced_after_reconnect(cluster, is_reset, fence):
    old_vm, proxy = start_vm_behind_proxy(cluster)
    old_vm.write_block("O")
    if fence == "volume_attach":
        cluster.run_command("volume", "attach", "v", "gateway-2")
    live_vm = cluster.start_vm("v", "gateway-2")
    live_vm.write_block("N")
    require_condition(not old_vm.try_write("F"), "the old VM is not fenced")

    proxy.close_connections(is_reset)  # An idle timeout or a restart of the proxy.
    time.sleep(1)
    is_acknowledged = old_vm.try_write("X", HELD_REQUEST_TIMEOUT)
    outcome = (is_acknowledged, live_vm.read_character(), live_vm.try_write("M"))
    assert outcome == (False, "N", True), (
        f"(old VM can write, block 0, live VM can write)={outcome}: output={live_vm.output!r}")


def test_tls_client_is_fenced_by_writer_that_starts_after_orderly_close(cluster):
    """Only its cookies tell the reconnect from a migration to a host whose VM was killed."""
    old_vm, proxy = start_vm_behind_proxy(cluster)
    old_vm.write_block("O")
    proxy.close_connections()
    require_condition(
        wait_until(lambda: not cluster.run_json("volume", "show", "v")["attached_gateways"], 30),
        "volume v is still attached")
    cluster.start_vm("v", "gateway-2").write_block("N")
    assert not old_vm.try_write("X")


def test_fenced_tls_client_stays_fenced_if_it_first_reads_sector_0(cluster):
    old_vm, proxy = start_vm_behind_proxy(cluster)
    old_vm.write_block("O")
    cluster.start_vm("v", "gateway-2").write_block("N")
    require_condition(not old_vm.try_write("F"), "the old VM is not fenced")
    proxy.close_connections()
    time.sleep(1)
    require_condition(old_vm.read_character(), "the old VM cannot read")
    assert not old_vm.try_write("X")


def test_reconnect_keeps_its_rank_if_proxy_closes_only_the_client_side(cluster):
    source, proxy = start_vm_behind_proxy(cluster)
    source.write_block("A")
    target = cluster.start_vm("v", "gateway-2")
    require_condition(target.read_character() == "A", "the target cannot read")
    proxy.sockets[0].shutdown(socket.SHUT_RDWR)
    assert [machine.try_write("B") for machine in (source, target, source)] == [True, True, False]


@pytest.mark.open_bug
def test_client_is_fenced_if_proxy_closes_before_its_first_request(cluster):
    """These are the bytes of a start that fails, and of a later one with the same arguments."""
    old_vm, proxy = start_vm_behind_proxy(cluster)
    proxy.close_connections()
    time.sleep(1)
    cluster.start_vm("v", "gateway-2").write_block("N")
    assert not old_vm.try_write("X")
