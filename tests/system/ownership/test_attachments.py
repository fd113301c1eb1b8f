"""A client keeps its volume and its fence through restarts, on every listener."""

import contextlib
import os
import re
import shutil
import urllib.parse
from collections.abc import Callable, Iterator
from pathlib import Path

import nbd
import pytest

from cluster import MIB, Cluster, run_program, wait_until
from qemu_client import QemuClient, parse_qemu_arguments
from raw_nbd import wait_until_listening
from socket_proxy import SocketProxy
from test_chain_changes import restore_data_directories, save_data_directories
from test_rollbacks import remove_servers, wait_until_accepted

pytestmark = pytest.mark.host_environment

FENCED = "Operation not permitted"
DELETED = "Input/output error"
# The listener, and whether the export has the volume's id as in `volume qemu-args`.
CLIENT_KINDS = [("unix", True), ("unix", False), ("tcp", True), ("tcp", False), ("tls", True),
                ("tls", False), ("local-tls", True)]


class Zone:
    """A cluster with two gateways, and the QEMU clients of its volume "disk"."""

    def __init__(self, cluster: Cluster, exit_stack: contextlib.ExitStack) -> None:
        self.cluster = cluster
        self.exit_stack = exit_stack
        self.listener, self.is_pinned = CLIENT_KINDS[0]
        self.tls_directory = cluster.directory.parent / "tls"
        self.tls_directory.mkdir()
        cluster.run("tenant", "create", "alice")
        cluster.run("credential", "create", "host", "--tenant", "alice",
                    "--psk-file", self.tls_directory / "keys.psk")
        self.create_volume()

    def create_volume(self, tenant: str = "alice") -> None:
        self.cluster.create_volume("disk", "16M", "--tenant", tenant)

    def get_arguments(self, gateway: str) -> list[str]:
        tls = ["--tls-dir", self.tls_directory, "--psk-identity", "host"]
        listener_arguments = {"tls": tls, "local-tls": [*tls, "--local"]}.get(self.listener, [])
        arguments: list[str] = self.cluster.run_json(
            "volume", "qemu-args", "disk", "--gateway", gateway, *listener_arguments)
        return arguments

    def get_tcp_address(self, gateway: str) -> str:
        return urllib.parse.urlparse(self.cluster.get_nbd_uri("disk", gateway)).netloc

    def get_listener_address(self, gateway: str) -> str:
        if self.listener == "tls":
            return str(self.cluster.get_node(gateway)["nbd_tls_address"])
        return self.get_tcp_address(gateway)

    def start_client(self, gateway: str = "gateway-1", address: str = "",
                     reconnect_delay: int = 0) -> QemuClient:
        overrides: dict[str, object] = {} if self.is_pinned else {"export": "disk"}
        if reconnect_delay:
            overrides["reconnect-delay"] = reconnect_delay
        if address or self.listener == "tcp":
            host, port = (address or self.get_tcp_address(gateway)).rsplit(":", 1)
            overrides["server"] = {"type": "inet", "host": host, "port": port}
        client = QemuClient(self.get_arguments(gateway), **overrides)
        self.exit_stack.callback(client.kill_process)
        return client

    def start_writer(self, character: str, gateway: str = "gateway-1") -> QemuClient:
        client = self.start_client(gateway)
        client.write_block(character)
        return client

    def start_proxy(self, target: str) -> SocketProxy:
        return self.exit_stack.enter_context(contextlib.closing(SocketProxy(target)))

    def start_gateway(self) -> None:
        self.cluster.start("gateway-1")
        wait_until_listening(self.cluster.get_nbd_uri("disk"))
        if "tls" in self.listener:  # The gateway has fetched the credentials once it finds a name.
            wait_until(lambda: run_program("nbdinfo", "--list", self.cluster.get_nbd_uri(""),
                                           check=False).returncode == 0, "the gateway lists")

    def restart_gateway(self) -> None:
        self.cluster.kill("gateway-1")
        self.start_gateway()

    def get_attached_gateways(self) -> list[str]:
        return sorted(self.cluster.run_json("volume", "show", "disk")["attached_gateways"])

    def wait_until_attached(self, *gateways: str) -> None:
        wait_until(lambda: self.get_attached_gateways() == list(gateways),
                   f"the volume is attached on {gateways}")

    def get_gateway_file(self) -> Path:
        return next(self.cluster.directory.glob("hosts/*/gateway-1/node.toml"))


@pytest.fixture
def zone(make_cluster: Callable[..., Cluster], request: pytest.FixtureRequest) -> Iterator[Zone]:
    with contextlib.ExitStack() as exit_stack:
        zone = Zone(make_cluster(servers=5, gateways=2), exit_stack)
        zone.listener, zone.is_pinned = getattr(request, "param", CLIENT_KINDS[0])
        yield zone


def for_clients(kinds: list[tuple[str, bool]]) -> pytest.MarkDecorator:
    names = [f"{listener}-{'pinned' if is_pinned else 'plain'}" for listener, is_pinned in kinds]
    return pytest.mark.parametrize("zone", kinds, ids=names, indirect=True)


@for_clients(CLIENT_KINDS)
def test_client_stays_attached_and_never_reaches_a_reused_name(zone: Zone) -> None:
    old_client = zone.start_writer("O")
    zone.cluster.kill("gateway-1")
    assert "is attached on gateway-1" in zone.cluster.run_failing("volume", "delete", "disk")
    zone.start_gateway()
    assert "is attached on gateway-1" in zone.cluster.run_failing("volume", "delete", "disk")

    zone.cluster.run("volume", "delete", "disk", "--force")
    if "tls" in zone.listener:
        zone.create_volume()  # A credential cannot open another tenant's volume anyway.
    else:
        zone.cluster.run("tenant", "create", "bob")
        zone.create_volume("bob")
        zone.is_pinned = True  # The plain name is refused, because it has changed tenants.
    new_client = zone.start_writer("N", "gateway-2")
    for _ in range(2):
        assert old_client.read_block() == DELETED
        assert old_client.try_write("X") == DELETED
        zone.restart_gateway()
    assert new_client.read_block() == "N"
    new_client.write_block("M")


@for_clients([("tcp", False), ("tls", False)])
def test_client_that_closed_its_socket_never_reaches_a_reused_name(zone: Zone) -> None:
    proxy = zone.start_proxy(zone.get_listener_address("gateway-1"))
    old_client = zone.start_client(address=f"127.0.0.1:{proxy.port}")
    old_client.write_block("O")
    proxy.close_connections()
    zone.wait_until_attached()
    zone.cluster.run("volume", "delete", "disk")
    zone.create_volume()
    new_client = zone.start_writer("N", "gateway-2")
    for _ in range(2):
        assert old_client.read_block() == DELETED
        assert old_client.try_write("X") == DELETED
        zone.restart_gateway()
    assert new_client.read_block() == "N"


@for_clients([kind for kind in CLIENT_KINDS if not kind[1]])
def test_unrecorded_client_never_reaches_a_reused_name(zone: Zone) -> None:
    """A gateway that was upgraded from f22f599 has no record of its clients either."""
    old_client = zone.start_client(reconnect_delay=1)
    old_client.write_block("O")
    zone.cluster.kill("gateway-1")
    shutil.rmtree(zone.cluster.get_node("gateway-1")["data_directory"])
    zone.cluster.run("volume", "delete", "disk", "--force")
    zone.create_volume()
    new_client = zone.start_writer("N", "gateway-2")
    zone.start_gateway()
    for _ in range(2):
        assert old_client.read_block() == DELETED
        assert old_client.try_write("X") == DELETED
        zone.restart_gateway()
    assert new_client.read_block() == "N"
    zone.is_pinned = zone.listener == "tls"  # Elsewhere the gateway sees that the process is new.
    zone.start_writer("P")


def test_name_of_another_tenant_opens_only_pinned_or_with_a_credential(zone: Zone) -> None:
    zone.cluster.run("volume", "delete", "disk")
    zone.cluster.run("tenant", "create", "bob")
    zone.create_volume("bob")
    zone.cluster.run("volume", "delete", "disk")
    config_nodes = zone.cluster.get_node_ids("config")
    zone.cluster.kill(*config_nodes)
    zone.cluster.start(*config_nodes)
    zone.create_volume()

    pinned_name = f"disk:{zone.cluster.run_json('volume', 'show', 'disk')['id']}"
    with pytest.raises(nbd.Error, match="policy"), zone.cluster.connect("disk"):
        pass
    assert pinned_name in run_program("nbdinfo", "--list", zone.cluster.get_nbd_uri("")).stdout
    zone.start_writer("P")
    zone.is_pinned = False
    assert f"open the pinned name '{pinned_name}'" in zone.start_client().opening_output
    zone.listener = "tls"
    zone.start_writer("T")


def test_script_reopens_a_name_that_its_tenant_has_reused(zone: Zone) -> None:
    for arguments in ([], ["--force"]):
        with zone.cluster.connect("disk") as handle:
            assert handle.pread(512, 0) == bytes(512)
            handle.pwrite(b"O" * 512, 0)
        zone.cluster.run("volume", "delete", "disk", *arguments)
        zone.create_volume()
        zone.restart_gateway()
    with zone.cluster.connect("disk") as handle:
        assert handle.pread(512, 0) == bytes(512)


def test_attachment_outlasts_its_gateway_and_the_config_service(zone: Zone) -> None:
    client = zone.start_writer("O")
    config_nodes = zone.cluster.get_node_ids("config")
    zone.cluster.kill("gateway-1", *config_nodes)
    zone.cluster.start(*config_nodes)
    assert "is attached on gateway-1" in zone.cluster.run_failing("volume", "delete", "disk")

    client.kill_process()
    zone.start_gateway()
    zone.wait_until_attached()
    zone.cluster.run("volume", "delete", "disk")


@for_clients(CLIENT_KINDS)
def test_fenced_client_stays_fenced_whatever_other_clients_do(zone: Zone) -> None:
    fenced_client = zone.start_writer("O")
    zone.cluster.kill("gateway-1")
    writer = zone.start_writer("N", "gateway-2")
    zone.start_gateway()

    zone.cluster.run("volume", "export", "disk", zone.tls_directory / "disk.raw", "--force",
                     "--gateway", "gateway-1")
    reader = zone.start_client()
    assert reader.read_block() == "N"
    reader.quit_process()
    assert fenced_client.try_write("X") == FENCED
    assert writer.read_block() == "N"
    writer.quit_process()
    zone.restart_gateway()
    assert fenced_client.try_write("X") == FENCED


def test_more_clients_than_sessions_change_no_fence(zone: Zone) -> None:
    fenced_client = zone.start_writer("O")
    writer = zone.start_writer("N", "gateway-2")
    migration_target = zone.start_client()
    for _ in range(17):
        assert zone.start_client().read_block() == "N"
    writer.write_block("M")
    migration_target.write_block("T")

    assert writer.try_write("X") == FENCED
    zone.restart_gateway()
    assert fenced_client.try_write("X") == FENCED
    migration_target.write_block("U")


def test_fence_outlasts_the_data_directory_of_the_gateway(zone: Zone) -> None:
    fenced_client = zone.start_writer("O")
    zone.start_writer("N", "gateway-2")
    zone.cluster.kill("gateway-1")
    shutil.rmtree(zone.cluster.get_node("gateway-1")["data_directory"])
    zone.start_gateway()
    assert fenced_client.try_write("X") == FENCED


@for_clients(CLIENT_KINDS)
def test_client_that_is_started_twice_writes_once(zone: Zone) -> None:
    first_client = zone.start_writer("1")
    second_client = zone.start_writer("2")
    assert first_client.try_write("X") == FENCED
    second_client.write_block("2")
    zone.restart_gateway()
    assert first_client.try_write("X") == FENCED
    assert first_client.read_block() == "2"
    if zone.listener != "tls":  # There the gateway cannot tell which has returned, and fences both.
        second_client.write_block("3")


@pytest.mark.parametrize("export", ["disk", "disk:{id}"])
def test_nbdcopy_writes_over_tls(zone: Zone, export: str) -> None:
    export = export.format(id=zone.cluster.run_json("volume", "show", "disk")["id"])
    content = os.urandom(16 * MIB)
    image = zone.tls_directory / "disk.raw"
    image.write_bytes(content)
    zone.listener = "tls"
    uri = (f"nbds://host@{zone.get_listener_address('gateway-1')}/{export}"
           f"?tls-psk-file={zone.tls_directory / 'keys.psk'}")
    assert "can_multi_conn: false" in run_program("nbdinfo", uri).stdout
    run_program("nbdcopy", "--connections=4", "--threads=4", image, uri)
    with zone.cluster.connect("disk") as handle:
        assert handle.pread(len(content), 0) == content


@pytest.mark.parametrize("operation", ["confirm", "lone_witness"])
def test_fence_outlasts_a_rollback_to_an_older_disk(zone: Zone, operation: str) -> None:
    cluster = zone.cluster
    fenced_client = zone.start_writer("O")
    survivor, *others = cluster.get_chain("disk")
    cluster.pause(survivor)
    save_data_directories(cluster, [survivor], zone.tls_directory)
    cluster.resume(survivor)
    writer = zone.start_writer("N", "gateway-2")
    cluster.kill("gateway-1")
    zone.wait_until_attached("gateway-2")  # A member has reported the fence.
    cluster.run("tenant", "create", "bob")  # Its commit follows that of the fence.
    zone.start_gateway()

    config_nodes = cluster.get_node_ids("config")
    cluster.kill(survivor, *others, *config_nodes)
    restore_data_directories(cluster, [survivor], zone.tls_directory)
    cluster.start(survivor, *config_nodes)
    if operation == "lone_witness":
        remove_servers(cluster, others)
    wait_until_accepted(cluster, "volume", "confirm", "disk", survivor)
    assert fenced_client.try_write("X") == FENCED
    assert writer.read_block() == "O"
    writer.write_block("M")


def test_attach_fences_the_late_write_of_a_client_on_the_same_gateway(zone: Zone) -> None:
    proxy = zone.start_proxy(zone.get_tcp_address("gateway-1"))
    old_client = zone.start_client(address=f"127.0.0.1:{proxy.port}")
    old_client.write_block("O")
    proxy.is_open.clear()
    old_client.start_write("X")
    wait_until(lambda: proxy.is_holding_bytes, "the write has reached the proxy")
    old_client.kill_process()

    zone.cluster.run("volume", "attach", "disk", "gateway-1")
    new_client = zone.start_writer("N")
    reply_count = proxy.reply_count
    proxy.is_open.set()
    wait_until(lambda: proxy.reply_count > reply_count, "the late write is answered")
    assert new_client.read_block() == "N"


@for_clients(CLIENT_KINDS)
def test_volume_migrates_to_a_gateway_whose_earlier_client_was_killed(zone: Zone) -> None:
    zone.start_writer("K").kill_process()
    zone.wait_until_attached()
    zone.restart_gateway()
    source = zone.start_writer("S", "gateway-2")
    target = zone.start_client()
    source.write_block("U")
    source.quit_process()
    assert target.read_block() == "U"
    target.write_block("T")


@for_clients([("unix", True), ("local-tls", True)])
def test_volume_migrates_to_a_gateway_whose_earlier_client_died_unseen(zone: Zone) -> None:
    dead_client = zone.start_writer("K")
    zone.cluster.kill("gateway-1")
    dead_client.kill_process()
    source = zone.start_writer("S", "gateway-2")
    zone.start_gateway()
    target = zone.start_client()
    source.write_block("U")
    target.write_block("T")
    assert source.try_write("X") == FENCED


@for_clients([("tcp", True), ("tcp", False)])
def test_fence_outlasts_a_connection_that_a_local_proxy_closes(zone: Zone) -> None:
    proxy = zone.start_proxy(zone.get_listener_address("gateway-1"))
    fenced_client = zone.start_client(address=f"127.0.0.1:{proxy.port}")
    fenced_client.write_block("O")
    writer = zone.start_writer("N", "gateway-2")
    proxy.close_connections()
    zone.wait_until_attached("gateway-2")
    assert fenced_client.try_write("X") == FENCED
    writer.write_block("M")


def test_tls_socket_requires_a_credential_of_the_tenant(zone: Zone) -> None:
    socket_path = Path(zone.cluster.get_node("gateway-1")["nbd_socket"]).with_suffix(".tls")
    zone.cluster.create_volume("other")
    query = f"socket={socket_path}&tls-psk-file={zone.tls_directory / 'keys.psk'}"
    run_program("nbdinfo", f"nbds+unix://host@/disk?{query}")
    for uri in (f"nbds+unix://host@/other?{query}", f"nbd+unix:///disk?socket={socket_path}"):
        assert run_program("nbdinfo", uri, check=False).returncode != 0


@for_clients(CLIENT_KINDS)
def test_client_reconnects_to_a_volume_that_became_read_only(zone: Zone) -> None:
    client = zone.start_writer("O")
    zone.cluster.run("volume", "update", "disk", "--read-only")
    zone.restart_gateway()
    assert client.read_block() == "O"
    assert client.try_write("X") == FENCED
    zone.cluster.run("volume", "resize", "disk", "--size", "32M", "--reconnect")
    assert client.read_block() == "O"
    with zone.cluster.connect("disk") as handle:
        assert handle.is_read_only()

    zone.cluster.run("volume", "update", "disk", "--read-write")
    wait_until(lambda: client.try_write("N") == "ok", "the volume is writable again")


def test_gateway_that_is_cut_off_serves_no_deleted_volume_from_its_cache(zone: Zone) -> None:
    proxies = []

    def replace_address(match: re.Match[str]) -> str:
        proxies.append(zone.start_proxy(match[1]))
        return f'address = "127.0.0.1:{proxies[-1].port}"'

    path = zone.get_gateway_file()
    path.write_text(re.sub(r"""(?m)^address = ["'](.*)["']""", replace_address, path.read_text()))
    assert len(proxies) == 3
    zone.restart_gateway()
    with zone.cluster.connect("disk") as handle:
        handle.pwrite(b"O" * 512, 0)
    for proxy in proxies:
        proxy.is_open.clear()

    # The chain confirms the cached name, and tells the config service of the new client.
    zone.start_writer("P").quit_process()
    with zone.cluster.connect("disk") as handle:
        handle.pwrite(b"Q" * 512, 0)
        assert "is attached on gateway-1" in zone.cluster.run_failing("volume", "delete", "disk")
    zone.cluster.run("volume", "delete", "disk", "--force")
    zone.create_volume()
    with pytest.raises(nbd.Error), zone.cluster.connect("disk"):
        pass

    for proxy in proxies:
        proxy.is_open.set()
    wait_until(lambda: run_program("nbdinfo", zone.cluster.get_nbd_uri("disk"),
                                   check=False).returncode == 0, "the gateway opens the name")
    with zone.cluster.connect("disk") as handle:
        assert handle.pread(512, 0) == bytes(512)


def test_name_is_not_reused_while_the_deleted_chain_may_work(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(servers=6)
    cluster.create_volume("disk")
    chain = cluster.get_chain("disk")
    cluster.pause(*chain)
    cluster.run("volume", "delete", "disk", "--force")
    assert "may still be in use" in cluster.run_failing("volume", "create", "disk", "--size", "1M")
    cluster.resume(chain[1])
    cluster.create_volume("disk")


def test_forked_jobs_of_fio_are_one_client(zone: Zone) -> None:
    run_program("fio", "--name=jobs", "--ioengine=nbd", "--rw=randwrite", "--numjobs=4",
                f"--uri={zone.cluster.get_nbd_uri('disk')}", "--size=1M", "--offset_increment=1M",
                "--verify=crc32c", "--verify_state_save=0")
    zone.wait_until_attached()


def test_qemu_arguments_use_the_socket_link(zone: Zone) -> None:
    link = zone.cluster.directory / "nbd.sock"
    link.symlink_to("socket-of-an-earlier-gateway")
    for path in (zone.get_gateway_file(), zone.cluster.cluster_file):
        path.write_text(re.sub(r"(?m)^nbd_socket = ", f'nbd_socket_link = "{link}"\n\\g<0>',
                               path.read_text()))
    zone.restart_gateway()
    assert zone.get_arguments("gateway-1") == zone.get_arguments("gateway-2")
    options = parse_qemu_arguments(zone.get_arguments("gateway-1"))[1]
    assert os.path.samefile(options["server"]["path"],
                            zone.cluster.get_node("gateway-1")["nbd_socket"])
    zone.start_writer("L")
    zone.listener = "local-tls"
    assert zone.get_arguments("gateway-1") == zone.get_arguments("gateway-2")
    zone.start_writer("T")
