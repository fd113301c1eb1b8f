"""Stalled clients cost a gateway bounded memory, and their neighbours keep working."""

import contextlib
import os
import resource
import selectors
import socket
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

import raw_nbd
from cluster import KIB, MIB, Cluster, wait_until
from raw_nbd import RawClient

pytestmark = pytest.mark.host_environment

LARGEST_REQUEST = 32 * MIB


@pytest.fixture
def cluster(make_cluster: Callable[..., Cluster]) -> Cluster:
    """Has one gateway thread, so that all volumes compete for the same memory."""
    cluster = make_cluster(servers=3, capacity="256M", settings={"gateway.thread_count": 1})
    for tenant in ("stalled", "other"):
        cluster.run("tenant", "create", tenant)
        cluster.run("volume", "create", tenant, "--size", "64M", "--tenant", tenant, "--count", 10)
    return cluster


def get_peak_memory(cluster: Cluster) -> int:
    with open(f"/proc/{cluster.get_node('gateway-1')['pid']}/status") as status:
        return KIB * next(int(line.split()[1]) for line in status if line.startswith("VmHWM"))


def open_clients(cluster: Cluster, volume_count: int, client_count: int) -> list[RawClient]:
    uri = cluster.get_nbd_uri("stalled")
    return [RawClient(f"{uri}{index % volume_count}").open_export()
            for index in range(client_count)]


def send_incomplete_writes(clients: list[RawClient]) -> None:
    """Sends all but the last byte of a write on each client, as far as the gateway accepts it."""
    payload = memoryview(bytes(LARGEST_REQUEST - 1))
    with selectors.DefaultSelector() as selector:
        for client in clients:
            client.send_request(raw_nbd.WRITE, 0, LARGEST_REQUEST)
            selector.register(client.socket, selectors.EVENT_WRITE, payload)
        while events := selector.select(timeout=1):
            for key, _ in events:
                assert isinstance(key.fileobj, socket.socket)
                if remainder := key.data[key.fileobj.send(key.data):]:
                    selector.modify(key.fileobj, selectors.EVENT_WRITE, remainder)
                else:
                    selector.unregister(key.fileobj)


def send_unread_reads(clients: list[RawClient]) -> None:
    for client in clients:
        for length in (MIB, 4 * KIB, LARGEST_REQUEST, LARGEST_REQUEST):
            client.send_request(raw_nbd.READ, 0, length)


def verify_io(cluster: Cluster, volume: str, *lengths: int) -> None:
    with cluster.connect(volume) as handle:
        for length in lengths:
            data = os.urandom(length)
            handle.pwrite(data, 0)
            assert handle.pread(length, 0) == data


@pytest.mark.parametrize("stall_clients, client_count",
                         [(send_incomplete_writes, 33), (send_unread_reads, 100)])
@pytest.mark.parametrize("volume_count", [1, 5])
def test_stalled_clients_cost_bounded_memory_and_spare_other_volumes(
        cluster: Cluster, stall_clients: Callable[[list[RawClient]], None], client_count: int,
        volume_count: int) -> None:
    for index in range(volume_count):  # The reply for a range without data takes no memory.
        verify_io(cluster, f"stalled{index}", LARGEST_REQUEST)
    initial_memory = get_peak_memory(cluster)
    clients = open_clients(cluster, volume_count, client_count)
    stall_clients(clients)
    wait_until(lambda: cluster.get_metric("gateway-1", "gateway_memory_waiting_connections")
               >= client_count - volume_count, "the other clients wait for memory")

    verify_io(cluster, "other0", 4 * KIB, MIB, LARGEST_REQUEST)
    verify_io(cluster, "stalled9", 4 * KIB, MIB if volume_count == 1 else 32 * KIB)
    assert cluster.get_metric("gateway-1", "gateway_memory_waiting_connections") > 0
    assert get_peak_memory(cluster) - initial_memory < 256 * MIB

    for client in clients:
        client.socket.close()
    wait_until(lambda: cluster.get_metric("gateway-1", "gateway_request_memory_bytes") == 0,
               "all memory is released")


def test_stall_of_a_volume_without_queued_memory_splits_no_request(cluster: Cluster) -> None:
    clients = open_clients(cluster, 1, 12)
    send_incomplete_writes(clients)
    servers = cluster.get_node_ids("storage")
    with cluster.connect("other0") as handle, ThreadPoolExecutor() as pool:
        handle.pwrite(bytes(4 * KIB), 0)
        cluster.pause(*servers)
        write = pool.submit(handle.pwrite, bytes(4 * KIB), 0)
        time.sleep(2.5)
        cluster.resume(*servers)
        write.result()
    assert cluster.get_metric("gateway-1", "gateway_memory_waiting_connections") > 0
    for client in clients:
        client.socket.close()


def test_stalled_client_is_closed_only_when_another_needs_its_memory(cluster: Cluster) -> None:
    blocking, harmless = clients = open_clients(cluster, 2, 2)
    send_incomplete_writes([blocking])
    harmless.send_request(raw_nbd.WRITE, 0, 5 * MIB, bytes(5 * MIB - 1))

    verify_io(cluster, "stalled0", LARGEST_REQUEST)
    assert blocking.is_closed()
    assert cluster.get_metric("gateway-1", "gateway_stalled_connections_closed_total") == 1
    harmless.socket.sendall(bytes(1))
    assert harmless.receive_error() == 0
    for client in clients:
        client.socket.close()


def test_requests_beyond_the_memory_limit_all_complete(cluster: Cluster) -> None:
    with ThreadPoolExecutor(12) as pool:
        def transfer(client: RawClient) -> None:
            assert client.call(raw_nbd.WRITE, 0, len(data), data) == 0
            assert client.read(0, len(data)) == data

        data = os.urandom(16 * MIB)
        list(pool.map(transfer, open_clients(cluster, 4, 12)))


def test_idle_negotiations_do_not_lock_out_a_new_client(cluster: Cluster) -> None:
    address = cluster.get_node("gateway-1")["nbd_tls_address"]
    oldest = RawClient(f"nbd://{address}")
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with contextlib.ExitStack() as stack:
        for _ in range(1024):
            newest = RawClient(f"nbd://{address}")
            stack.enter_context(newest.socket)
        assert oldest.is_closed()
        assert newest.call_option(raw_nbd.OPTION_STARTTLS) == raw_nbd.REPLY_ACK
        verify_io(cluster, "other0", 4 * KIB)
