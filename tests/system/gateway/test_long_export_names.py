"""One tenant's NBD options, each within the limits of docs/nbd.md, must not end any process."""
import contextlib
import resource
import socket
import ssl
import struct
import time
import warnings
from concurrent.futures import ThreadPoolExecutor

import pytest

from crc32c import compute_crc32c, update_crc32c
from harness import require_condition

OPTION_MAGIC = 0x49484156454F5054
OPTION_EXPORT_NAME = 1
OPTION_START_TLS = 5
OPTION_STRUCTURED_REPLY = 8
REPLY_ACK = 1
MAX_OPTION_SIZE = 16 * 1024
CONNECTION_COUNT = 900  # Below the limit of 1,024 TLS negotiations per thread.
NEGOTIATION_TIMEOUT = 30
THREAD_COUNT = 4  # The default of gateway.thread_count.


def make_names(name_count, name_length):
    """Returns distinct names that the gateway assigns to its thread 0."""
    prefix = b"x" * (name_length - 8)
    prefix_state = update_crc32c(0xFFFFFFFF, prefix)
    suffixes = (b"%08d" % index for index in range(100 * name_count))
    selected = (suffix for suffix in suffixes
                if (update_crc32c(prefix_state, suffix) ^ 0xFFFFFFFF) % THREAD_COUNT == 0)
    return [prefix + next(selected) for _ in range(name_count)]


def receive_bytes(connection, length):
    data = b""
    while len(data) < length:
        chunk = connection.recv(length - len(data))
        require_condition(chunk, f"connection closed after {len(data)} of {length} bytes")
        data += chunk
    return data


def encode_option(option, data=b""):
    return struct.pack(">QII", OPTION_MAGIC, option, len(data)) + data


def request_option(connection, option):
    connection.sendall(encode_option(option))
    reply_type, length = struct.unpack(">12xII", receive_bytes(connection, 20))
    require_condition((reply_type, length) == (REPLY_ACK, 0), f"reply_type={reply_type:#x}")


def open_negotiation(address, tls_context):
    host, port = address.rsplit(":", 1)
    connection = socket.create_connection((host, int(port)), timeout=30)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    receive_bytes(connection, 18)
    connection.sendall(struct.pack(">I", 3))
    request_option(connection, OPTION_START_TLS)
    connection = tls_context.wrap_socket(connection)
    request_option(connection, OPTION_STRUCTURED_REPLY)
    return connection


def send_options_at_once(address, tls_context, options, hold_seconds):
    """Sends each of `options` on a connection of its own; the last bytes go out together."""
    def open_connection(_):
        return time.monotonic(), open_negotiation(address, tls_context)

    with ThreadPoolExecutor(32) as executor:
        start_times, connections = zip(*executor.map(open_connection, options))
    for start_time, connection, option in zip(start_times, connections, options):
        try:
            connection.sendall(option[:-1])
        except OSError:
            # On a slow machine the first negotiations expire before the last ones have begun.
            if time.monotonic() - start_time < NEGOTIATION_TIMEOUT:
                raise
            warnings.warn("a negotiation has expired, so this round may miss the trigger")
    time.sleep(0.5)
    for connection, option in zip(connections, options):
        with contextlib.suppress(OSError):
            connection.sendall(option[-1:])
    time.sleep(hold_seconds)
    for connection in connections:
        connection.close()


def create_tenant_context(cluster):
    tls_directory = cluster.directory / "tenant-tls"
    cluster.run_command("tenant", "create", "acme")
    cluster.run_command("credential", "create", "host1", "--tenant", "acme")
    cluster.run_command("tenant", "certificate", "host1", "--dir", tls_directory)
    context = ssl.create_default_context(cafile=tls_directory / "ca-cert.pem")
    context.check_hostname = False
    context.load_cert_chain(tls_directory / "client-cert.pem", tls_directory / "client-key.pem")
    return context


def list_exited_nodes(cluster):
    """Returns the failed check in the log of each node that is not running."""
    nodes = cluster.run_json("dev", "ps", "--dir", cluster.directory)
    return {node["id"]: [line for line in open(node["log_file"]) if "body_size" in line]
            for node in nodes if node["pid"] is None}


@pytest.fixture(autouse=True)
def raise_file_limit():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


@pytest.mark.parametrize("name_length", [MAX_OPTION_SIZE, 128], ids=["long", "control"])
def test_export_names_do_not_abort_the_gateway(cluster, name_length):
    tls_context = create_tenant_context(cluster)
    cluster.run_command("volume", "create", "other", "--size", "16M")
    other_client = cluster.connect_client("other")
    other_client.write_blocks("a", 0, 1)
    address = cluster.get_node("gateway-1")["nbd_tls_address"]
    options = [encode_option(OPTION_EXPORT_NAME, name)
               for name in make_names(CONNECTION_COUNT, name_length)]
    for _ in range(5):  # Over 512 names must fall into one request of the gateway.
        send_options_at_once(address, tls_context, options, hold_seconds=2)
        assert list_exited_nodes(cluster) == {}
    assert other_client.read_data(0) == b"a" * 4096


@pytest.mark.parametrize("name_length", [MAX_OPTION_SIZE, 128], ids=["long", "control"])
def test_export_names_do_not_abort_the_config_replicas(cluster, name_length):
    """The gateway's request is 2 KiB below 8 MiB. The reply adds the records of 100 volumes."""
    tls_context = create_tenant_context(cluster)
    cluster.run_command("volume", "create", "v", "--size", "1M", "--count", 400, "--tenant", "acme")
    volume_names = [name for name in (b"v%d" % index for index in range(400))
                    if compute_crc32c(name) % THREAD_COUNT == 0]
    names = make_names(511, name_length) + make_names(1, name_length * 3 // 4) + volume_names
    options = [encode_option(OPTION_EXPORT_NAME, name) for name in names]
    address = cluster.get_node("gateway-1")["nbd_tls_address"]
    for _ in range(5):  # All names must fall into one request of the gateway.
        send_options_at_once(address, tls_context, options, hold_seconds=5)
        assert list_exited_nodes(cluster) == {}
