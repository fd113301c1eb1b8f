"""A TLS client that does not read its replies keeps its connection, unless its host is dead."""
import time

import nbd
import pytest

from harness import BLOCK_SIZE, parse_qemu_arguments, wait_until
from packet_filter import add_filter_rules

PAUSE_SECONDS = 150
READ_SIZE = 16 << 20


def connect_tls_client(cluster, options=()):
    key_path = cluster.directory / "tls" / "keys.psk"
    key_path.parent.mkdir()
    cluster.run_command("tenant", "create", "acme")
    cluster.run_command("credential", "create", "host", "--tenant", "acme", "--psk-file", key_path)
    cluster.run_command("volume", "create", "v", "--size", "32M", "--tenant", "acme")
    server = parse_qemu_arguments(cluster.get_qemu_arguments(
        "v", "gateway-1", "--tls-dir", key_path.parent, "--psk-identity", "host", *options))[1][
            "server"]
    handle = nbd.NBD()
    handle.set_tls(nbd.TLS_REQUIRE)
    handle.set_tls_username("host")
    handle.set_tls_psk_file(str(key_path))
    handle.set_export_name("v")
    if server["type"] == "unix":
        handle.connect_unix(server["path"])
    else:
        handle.connect_tcp(server["host"], server["port"])
    return handle


@pytest.mark.parametrize("options", [(), ("--local",)], ids=["trigger", "control"])
def test_paused_client_keeps_its_connection(cluster, options):
    """No other connection exists, so none needs the memory of the reply."""
    handle = connect_tls_client(cluster, options)
    cookie = handle.aio_pread(nbd.Buffer(READ_SIZE), 0)
    time.sleep(PAUSE_SECONDS)
    try:
        while not handle.aio_command_completed(cookie):
            handle.poll(1000)
    except nbd.Error as error:
        raise AssertionError(f"the connection was closed: {error}") from error
    assert handle.pread(BLOCK_SIZE, 0) == bytes(BLOCK_SIZE)


def test_connection_with_an_unacknowledged_reply_is_closed(cluster):
    handle = connect_tls_client(cluster)
    port = cluster.get_node("gateway-1")["nbd_tls_address"].rsplit(":", 1)[1]
    handle.pread(BLOCK_SIZE, 0)
    add_filter_rules(f"tcp sport {port} drop")
    handle.aio_pread(nbd.Buffer(BLOCK_SIZE), 0)
    add_filter_rules(f"tcp dport {port} drop")
    assert wait_until(lambda: cluster.get_metric("gateway-1", "gateway_connections") == 0,
                      PAUSE_SECONDS, interval=2)
