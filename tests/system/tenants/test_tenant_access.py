"""A TLS credential opens only its tenant's volumes, until it is revoked."""

import contextlib
import json
import os
import re
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import nbd
import pytest

import raw_nbd
from cluster import Cluster, run_program, wait_until
from raw_nbd import RawClient
from socket_proxy import SocketProxy

pytestmark = pytest.mark.host_environment

METHODS = ["psk", "x509"]


class TlsClient:
    """The files of one credential, in the layout that both QEMU and libnbd expect."""

    def __init__(self, cluster: Cluster, method: str, identity: str, tenant: str | None) -> None:
        self.cluster = cluster
        self.method = method
        self.identity = identity
        self.address = cluster.get_node("gateway-1")["nbd_tls_address"]
        self.directory = cluster.directory.parent / f"{cluster.directory.name}-{identity}"
        self.directory.mkdir(mode=0o700)
        key_arguments = ["--psk-file", self.directory / "keys.psk"] if method == "psk" else []
        if tenant is not None:
            cluster.run("credential", "create", identity, "--tenant", tenant, *key_arguments)
        elif method == "psk":
            self.write_random_key()
        if method == "x509":
            cluster.run("tenant", "certificate", identity, "--dir", self.directory)

    def write_random_key(self) -> None:
        (self.directory / "keys.psk").write_text(f"{self.identity}:{os.urandom(32).hex()}\n")

    def connect(self, volume: str, is_listing: bool = False, is_local: bool = False) -> Any:
        handle = nbd.NBD()
        handle.set_opt_mode(is_listing)
        handle.set_tls(nbd.TLS_REQUIRE)
        if self.method == "psk":
            handle.set_tls_username(self.identity)
            handle.set_tls_psk_file(str(self.directory / "keys.psk"))
        else:
            handle.set_tls_certificates(str(self.directory))
        handle.set_export_name(volume if is_listing or "@" in volume
                               else self.cluster.get_pinned_name(volume))
        if is_local:
            handle.connect_unix(self.cluster.get_node("gateway-1")["nbd_socket"][:-4] + "tls")
        else:
            handle.connect_tcp(*self.address.rsplit(":", 1))
        return handle

    def list_volumes(self) -> list[str]:
        names: list[str] = []
        self.connect("", is_listing=True).opt_list(lambda name, description: names.append(name))
        return names

    def run_qemu_io(self, volume: str, command: str, priority: str = "NORMAL") -> None:
        host, port = self.address.rsplit(":", 1)
        export = self.cluster.get_pinned_name(volume)
        credentials = {"qom-type": f"tls-creds-{self.method}", "id": "tls", "endpoint": "client",
                       "dir": str(self.directory), "priority": priority,
                       **({"username": self.identity} if self.method == "psk" else {})}
        result = run_program(
            "qemu-io", "--object", json.dumps(credentials), "--cmd", command, "--image-opts",
            f"driver=nbd,host={host},port={port},export={export},tls-creds=tls")
        assert "failed" not in result.stdout


@pytest.fixture
def cluster(make_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = make_cluster(settings={"gateway.thread_count": 2})
    for tenant in ("alpha", "beta"):
        cluster.run("tenant", "create", tenant)
        cluster.run("volume", "create", tenant, "--size", "64M", "--tenant", tenant, "--count", 4)
    return cluster


@pytest.mark.parametrize("method", METHODS)
def test_credential_opens_and_lists_only_its_tenants_volumes(cluster: Cluster, method: str) -> None:
    client = TlsClient(cluster, method, "host1", "alpha")
    assert client.list_volumes() == [cluster.get_pinned_name(f"alpha{index}")
                                     for index in range(4)]
    for index in range(4):
        client.run_qemu_io(f"alpha{index}", "write -P 7 0 1M")
        assert client.connect(f"alpha{index}").pread(1 << 20, 0) == b"\7" * (1 << 20)
        with pytest.raises(nbd.Error, match="no export named"):
            client.connect(f"beta{index}")
    client.run_qemu_io("alpha0", "read -P 7 0 1M", priority="NORMAL:-VERS-TLS1.3")


def test_snapshot_has_the_tenant_of_its_volume(cluster: Cluster) -> None:
    """The operator's clone for another tenant opens the data, but not the snapshot."""
    owner, other = (TlsClient(cluster, "psk", f"{tenant}-host", tenant)
                    for tenant in ("alpha", "beta"))
    owner.run_qemu_io("alpha0", "write -P 7 0 4k")
    cluster.run("snapshot", "create", "alpha0@base")
    cluster.run("volume", "clone", "alpha0@base", "copy", "--tenant", "beta")
    assert owner.connect("alpha0@base").pread(4096, 0) == b"\7" * 4096
    assert other.connect("copy").pread(4096, 0) == b"\7" * 4096
    for client, name in ((other, "alpha0@base"), (owner, "copy")):
        with pytest.raises(nbd.Error, match="no export named"):
            client.connect(name)


@pytest.mark.parametrize("method", METHODS)
def test_revocation_closes_only_that_credentials_connections(cluster: Cluster, method: str) -> None:
    revoked = TlsClient(cluster, method, "host1", "alpha")
    other = TlsClient(cluster, method, "host2", "alpha")
    revoked_handles = [revoked.connect(f"alpha{index}") for index in range(4)]
    other_handle = other.connect("alpha0")

    cluster.run("credential", "revoke", "host1", "--force")
    for handle in revoked_handles:
        wait_until(lambda: is_disconnected(handle), "the gateway closes the connection")
    with pytest.raises(nbd.Error):
        revoked.connect("alpha0")
    other_handle.pwrite(bytes(512), 0)


def wait_for_problem(cluster: Cluster, kind: str) -> str:
    return str(wait_until(lambda: [problem["reason"] for problem in cluster.get_status()["problems"]
                                   if problem["kind"] == kind], f"status reports {kind}")[0])


@pytest.mark.parametrize("method", METHODS)
def test_credential_in_use_needs_force_and_its_stopped_clients_are_reported(
        cluster: Cluster, method: str) -> None:
    client = TlsClient(cluster, method, "host1", "alpha")
    handle = client.connect("alpha0", is_local=True)
    (credential,) = wait_until(lambda: [entry for entry in cluster.run_json("credential", "list")
                                        if entry["client_count"]], "the client is listed")
    assert (credential["gateways"], credential["volumes"]) == (["gateway-1"], ["alpha0"])
    assert "1 client on gateway-1" in cluster.run_failing("credential", "revoke", "host1")
    handle.pwrite(bytes(512), 0)

    cluster.run("credential", "revoke", "host1", "--force")
    assert "1 client on gateway-1" in wait_for_problem(cluster, "credential_revoked")
    with pytest.raises(nbd.Error):
        client.connect("alpha0")
    assert "'host1', which is revoked" in wait_for_problem(cluster, "credential_refused")
    assert cluster.get_status()["summary"]["level"] != "ok"


def test_reader_of_a_snapshot_is_a_client_of_its_credential(cluster: Cluster) -> None:
    def count_clients() -> int:
        return int(cluster.run_json("credential", "list")[0]["client_count"])

    cluster.run("snapshot", "create", "alpha0@s")
    handle = TlsClient(cluster, "psk", "host1", "alpha").connect("alpha0@s", is_local=True)
    wait_until(count_clients, "the reader is listed")
    assert "1 client on gateway-1" in cluster.run_failing("credential", "revoke", "host1")
    handle.shutdown()
    wait_until(lambda: count_clients() == 0, "the reader is no longer listed")


def test_gateway_that_is_cut_off_from_the_config_service_applies_a_revocation(
        cluster: Cluster) -> None:
    revoked, other = (TlsClient(cluster, "psk", name, "alpha") for name in ("host1", "host2"))
    with contextlib.ExitStack() as exit_stack:
        proxies = []

        def replace_address(match: re.Match[str]) -> str:
            proxies.append(exit_stack.enter_context(contextlib.closing(SocketProxy(match[1]))))
            return f'address = "127.0.0.1:{proxies[-1].port}"'

        path = Path(cluster.get_node("gateway-1")["config_file"])
        path.write_text(re.sub(r"""(?m)^address = ["'](.*)["']""", replace_address,
                               path.read_text()))
        cluster.stop("gateway-1")
        cluster.start("gateway-1")
        revoked_handle, other_handle = revoked.connect("alpha0"), other.connect("alpha1")
        for handle in (revoked_handle, other_handle):
            handle.pwrite(bytes(512), 0)
        assert len(proxies) == 3
        for proxy in proxies:
            proxy.close()

        cluster.run("credential", "revoke", "host1", "--force")
        wait_until(lambda: is_disconnected(revoked_handle), "the gateway closes the connection")
        with pytest.raises(nbd.Error):
            revoked.connect("alpha0")
        other_handle.pwrite(bytes(512), 0)


@pytest.mark.parametrize("method", METHODS)
def test_requests_that_precede_a_disconnect_are_answered(cluster: Cluster, method: str) -> None:
    client = TlsClient(cluster, method, "host1", "alpha")
    for index, (command, length) in enumerate([("aio_pwrite", 4096), ("aio_pread", 1 << 20)] * 4):
        handle = client.connect(f"alpha{index // 2}")
        buffers = [nbd.Buffer.from_bytearray(bytearray(length)) for _ in range(4)]
        cookies = [getattr(handle, command)(buffer, 0) for buffer in buffers]
        handle.aio_disconnect(0)
        while not handle.aio_is_closed():
            handle.poll(-1)
        assert all(handle.aio_command_completed(cookie) for cookie in cookies)


def is_disconnected(handle: Any) -> bool:
    try:
        handle.pread(512, 0)
    except nbd.Error:
        return bool(handle.aio_is_dead() or handle.aio_is_closed())
    return False


def test_invalid_credentials_are_refused(cluster: Cluster,
                                         make_cluster: Callable[..., Cluster]) -> None:
    clients = [TlsClient(cluster, "psk", "unknown-psk", None)]

    wrong_key = TlsClient(cluster, "psk", "host1", "alpha")
    wrong_key.write_random_key()
    keyless = TlsClient(cluster, "x509", "host2", "alpha")
    keyless.method = "psk"
    keyless.write_random_key()
    no_certificate = TlsClient(cluster, "x509", "host3", "alpha")
    for path in no_certificate.directory.glob("client-*"):
        path.unlink()
    other_cluster = make_cluster()
    foreign = TlsClient(other_cluster, "x509", "host1", "default")
    # This cluster's CA signs an identity that only the other cluster knows.
    shutil.copy(cluster.directory / "secrets.toml", other_cluster.directory)
    clients.append(TlsClient(other_cluster, "x509", "unknown-x509", "default"))
    for client in (foreign, clients[-1]):
        client.cluster, client.address = cluster, wrong_key.address
    shutil.copy(keyless.directory / "ca-cert.pem", foreign.directory)

    for client in [*clients, wrong_key, keyless, no_certificate, foreign]:
        with pytest.raises(nbd.Error):
            client.connect("alpha0")


def test_tls_address_reveals_nothing_without_tls(cluster: Cluster) -> None:
    client = RawClient(f"nbd://{cluster.get_node('gateway-1')['nbd_tls_address']}/alpha0")
    request = raw_nbd.encode_string(b"alpha0") + b"\0\0"
    assert client.call_option(raw_nbd.OPTION_LIST) == raw_nbd.REPLY_TLS_REQUIRED
    assert client.call_option(raw_nbd.OPTION_GO, request) == raw_nbd.REPLY_TLS_REQUIRED
    client.send_option(raw_nbd.OPTION_EXPORT_NAME, b"alpha0")
    assert client.is_closed()


def test_gateway_refuses_to_serve_remote_clients_without_tls(cluster: Cluster) -> None:
    cluster.stop("gateway-1")
    config_file = Path(cluster.get_node("gateway-1")["config_file"])
    # 192.0.2.0/24 is reserved for documentation, so no interface could bind the address.
    config_file.write_text(re.sub(r"(?m)^nbd_address = .*$", 'nbd_address = "192.0.2.1:10809"',
                                  config_file.read_text()))
    error = cluster.run_failing("gateway", "--config", config_file)
    assert "192.0.2.1:10809" in error and "loopback" in error


@pytest.mark.smoke
def test_credential_changes_leave_other_tenants_alone(cluster: Cluster) -> None:
    other = TlsClient(cluster, "psk", "other", "beta")
    handle = other.connect("beta0")
    cluster.run("tenant", "create", "gamma")
    deleted = TlsClient(cluster, "psk", "deleted", "gamma")
    assert deleted.list_volumes() == []
    cluster.run("tenant", "delete", "gamma")
    TlsClient(cluster, "psk", "later", "alpha").connect("alpha0").pread(512, 0)
    with pytest.raises(nbd.Error):
        deleted.connect("", is_listing=True).opt_list(lambda name, description: None)
    handle.pread(512, 0)
    other.connect("beta1").pread(512, 0)
