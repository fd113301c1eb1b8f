"""Changes to a volume reach the NBD clients that have it open."""

import errno
import os
import time
from collections.abc import Callable

import nbd
import pytest

from cluster import KIB, MIB, Cluster, wait_until

pytestmark = pytest.mark.host_environment


def get_error_number(request: Callable[[], object]) -> int:
    try:
        request()
    except nbd.Error as error:
        return int(error.errnum)
    return 0


# A limit sets the least time that requests take, however slow or fast the machine is.
@pytest.mark.parametrize("option, limit, length", [("--iops-limit", "100", 4 * KIB),
                                                   ("--bandwidth-limit", "6400K", 64 * KIB)])
def test_limit_delays_requests_beyond_the_burst_and_fails_none(
        cluster: Cluster, option: str, limit: str, length: int) -> None:
    cluster.create_volume("disk", "64M", option, limit, "--burst-seconds", 1)
    data = os.urandom(length)
    with cluster.connect("disk") as handle:
        start_time = time.monotonic()
        for index in range(151):
            handle.pwrite(data, index * length)
            assert handle.pread(length, index * length) == data
        assert time.monotonic() - start_time >= 2


def test_removing_a_limit_releases_waiting_requests(cluster: Cluster) -> None:
    cluster.create_volume("disk", "64M", "--bandwidth-limit", 1)
    with cluster.connect("disk") as handle:
        cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(MIB)), 0)
        while handle.poll(200) == 1:
            pass
        assert not handle.aio_command_completed(cookie)
        cluster.run("volume", "update", "disk", "--bandwidth-limit", 0)
        wait_until(lambda: handle.poll(10) and handle.aio_command_completed(cookie),
                   "the write completes")


def test_read_only_volume_refuses_every_change(cluster: Cluster) -> None:
    cluster.create_volume("disk")
    data = os.urandom(4096)
    with cluster.connect("disk") as old_handle:
        old_handle.pwrite(data, 0)
        cluster.run("volume", "update", "disk", "--read-only")
        with cluster.connect("disk") as handle:
            assert handle.is_read_only()
            handle.set_strict_mode(0)
            for request in (lambda: handle.pwrite(bytes(512), 0), lambda: handle.trim(4096, 0),
                            lambda: handle.zero(4096, 0), lambda: old_handle.pwrite(bytes(512), 0)):
                assert get_error_number(request) == errno.EPERM
            assert handle.pread(4096, 0) == data

        cluster.run("volume", "update", "disk", "--read-write")
        wait_until(lambda: get_error_number(lambda: old_handle.trim(4096, 0)) == 0,
                   "the volume is writable")


def test_growth_keeps_open_connections(cluster: Cluster) -> None:
    cluster.create_volume("disk", "1M")
    data = os.urandom(4096)
    with cluster.connect("disk") as old_handle:
        cluster.run("volume", "resize", "disk", "--size", "2M")
        with cluster.connect("disk") as handle:
            assert handle.get_size() == 2 * MIB
            handle.pwrite(data, 2 * MIB - 4096)
            old_handle.pwrite(data, 0)
            assert handle.pread(2 * MIB, 0) == data + bytes(2 * MIB - 8192) + data


def test_deleted_volume_fails_requests_and_its_name_can_be_reused(cluster: Cluster) -> None:
    cluster.create_volume("disk")
    with cluster.connect("disk") as old_handle:
        old_handle.pwrite(os.urandom(MIB), 0)
        assert "--force" in cluster.run_failing("volume", "delete", "disk")
        cluster.run("volume", "delete", "disk", "--force")
        with pytest.raises(nbd.Error, match="no export named"), cluster.connect("disk"):
            pass

        cluster.create_volume("disk", "2M")
        wait_until(lambda: get_error_number(lambda: old_handle.pread(512, 0)) == errno.EIO,
                   "reads of the deleted volume fail")
        assert get_error_number(lambda: old_handle.pwrite(b"x" * 512, 0)) == errno.EIO
        with cluster.connect("disk") as handle:
            assert handle.pread(2 * MIB, 0) == bytes(2 * MIB)
    wait_until(lambda: cluster.run("volume", "delete", "disk", check=False).returncode == 0,
               "the volume is no longer attached")
