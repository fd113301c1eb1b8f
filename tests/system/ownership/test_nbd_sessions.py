"""Only one gateway at a time writes a volume, and a late write never replaces a newer one."""

import errno
import socket
from collections.abc import Callable
from typing import Any

import nbd
import pytest

import raw_nbd
from cluster import Cluster
from raw_nbd import RawClient, wait_until_listening

pytestmark = pytest.mark.host_environment

OLD, LATE, NEW = (bytes([value]) * 4096 for value in (1, 2, 3))


@pytest.fixture
def cluster(make_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = make_cluster(gateways=2)
    cluster.create_volume("disk")
    return cluster


def assert_fenced(handle: Any) -> None:
    with pytest.raises(nbd.Error) as failure:
        handle.pwrite(LATE, 0)
    assert failure.value.errnum == errno.EPERM


def open_writer(cluster: Cluster) -> RawClient:
    client = RawClient(cluster.get_nbd_uri("disk")).open_export()
    assert client.call(raw_nbd.WRITE, 0, 4096, OLD) == 0
    return client


def test_first_write_of_a_newer_session_fences_the_older_one(cluster: Cluster) -> None:
    with cluster.connect("disk") as source:
        source.pwrite(LATE, 0)
        with cluster.connect("disk", "gateway-2") as target:
            assert target.pread(4096, 0) == LATE
            source.pwrite(OLD, 0)
            assert target.pread(4096, 0) == OLD

            target.pwrite(NEW, 0)
            assert_fenced(source)
            assert source.pread(4096, 0) == NEW
    with cluster.connect("disk") as handle:
        handle.pwrite(OLD, 0)


def test_late_write_of_a_paused_gateway_is_refused(cluster: Cluster) -> None:
    client = open_writer(cluster)
    cluster.pause("gateway-1")
    client.send_request(raw_nbd.WRITE, 0, 4096, LATE)
    with cluster.connect("disk", "gateway-2") as target:
        target.pwrite(NEW, 0)
        cluster.resume("gateway-1")
        assert client.receive_error() == errno.EPERM
        assert target.pread(4096, 0) == NEW


def test_fenced_session_survives_restarts_until_the_volume_is_attached(cluster: Cluster) -> None:
    open_writer(cluster).socket.close()
    with cluster.connect("disk", "gateway-2") as target:
        target.pwrite(NEW, 0)
        cluster.kill("gateway-1")
        cluster.start("gateway-1")
        wait_until_listening(cluster.get_nbd_uri("disk"))
        with cluster.connect("disk") as source:
            assert_fenced(source)
            target.pwrite(NEW, 0)

            cluster.run("volume", "attach", "disk", "gateway-1")
            assert_fenced(target)
            source.pwrite(OLD, 0)
            assert target.pread(4096, 0) == OLD


@pytest.mark.parametrize("is_close_visible", [True, False])
def test_unread_writes_of_a_closed_connection_precede_those_of_the_next(
        cluster: Cluster, is_close_visible: bool) -> None:
    client = open_writer(cluster)
    chain = cluster.get_chain("disk")
    cluster.pause(*chain)
    for _ in range(700):  # More than the gateway reads from one connection while none completes.
        client.send_request(raw_nbd.WRITE, 0, 512, LATE[:512])
    if is_close_visible:
        client.socket.shutdown(socket.SHUT_WR)

    successor = RawClient(cluster.get_nbd_uri("disk")).open_export()
    successor.send_request(raw_nbd.WRITE, 0, 4096, NEW)
    cluster.resume(*chain)
    assert successor.receive_error() == 0
    if is_close_visible:
        while not client.is_closed():
            pass
    else:
        assert [client.receive_error() for _ in range(700)] == [0] * 700
    assert successor.read(0, 4096) == NEW
