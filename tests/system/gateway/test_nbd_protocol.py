"""The NBD server follows the protocol, and bad input gets an error and harms nothing."""

import errno
import os
import random
import struct
import time
from collections.abc import Callable
from typing import Any

import nbd
import pytest

import raw_nbd
from cluster import CATENA, GIB, KIB, MIB, Cluster, run_program, wait_until
from raw_nbd import RawClient, encode_string

pytestmark = pytest.mark.host_environment


def get_extents(handle: Any, offset: int, length: int, flags: int = 0) -> list[tuple[int, int]]:
    entries: list[int] = []
    handle.block_status(length, offset, lambda context, start, values, error:
                        entries.extend(values), flags)
    return list(zip(entries[::2], entries[1::2]))


@pytest.mark.parametrize("has_structured_replies", [True, False])
def test_random_sector_ranges_match_a_model(cluster: Cluster, has_structured_replies: bool) -> None:
    size = 2 * MIB + 512
    handle = nbd.NBD()
    handle.set_request_structured_replies(has_structured_replies)
    handle.connect_uri(cluster.create_volume("disk", size))
    model = bytearray(size)
    generator = random.Random(1)
    for _ in range(600):
        offset = generator.randrange(0, size, 512)
        length = min(512 * generator.randint(1, generator.choice([2, 20, 1500])), size - offset)
        operation = generator.choice(["write", "write", "read", "read", "trim", "zero", "fill"])
        if operation == "read":
            assert handle.pread(length, offset) == model[offset:offset + length]
            continue
        data = generator.randbytes(length) if operation == "write" else bytes(length)
        model[offset:offset + length] = data
        if operation == "write":
            handle.pwrite(data, offset, generator.choice([0, nbd.CMD_FLAG_FUA]))
        elif operation == "trim":
            handle.trim(length, offset)
        else:
            handle.zero(length, offset, nbd.CMD_FLAG_NO_HOLE if operation == "fill" else 0)
    handle.flush()
    assert handle.pread(size, 0) == model


def test_block_status_reports_allocation(cluster: Cluster) -> None:
    handle = nbd.NBD()
    handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    handle.connect_uri(cluster.create_volume("disk", "1M"))
    hole = nbd.STATE_HOLE | nbd.STATE_ZERO
    assert get_extents(handle, 0, MIB) == [(MIB, hole)]

    handle.pwrite(os.urandom(16 * KIB), 64 * KIB)
    handle.trim(4 * KIB, 68 * KIB)
    handle.zero(8 * KIB, 128 * KIB, nbd.CMD_FLAG_NO_HOLE)
    handle.zero(8 * KIB, 256 * KIB, nbd.CMD_FLAG_FAST_ZERO)
    assert get_extents(handle, 0, MIB) == [
        (64 * KIB, hole), (4 * KIB, 0), (4 * KIB, hole), (8 * KIB, 0), (48 * KIB, hole),
        (8 * KIB, 0), (MIB - 136 * KIB, hole)]
    assert get_extents(handle, 64 * KIB + 512, 8 * KIB, nbd.CMD_FLAG_REQ_ONE) == [(3584, 0)]
    assert get_extents(handle, 72 * KIB + 512, 512) == [(512, 0)]


def test_writes_of_zero_sectors_allocate_and_trims_of_sectors_change_no_allocation(
        cluster: Cluster) -> None:
    handle = nbd.NBD()
    handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    handle.connect_uri(cluster.create_volume("disk", "1M"))
    handle.zero(8 * KIB, 0, nbd.CMD_FLAG_NO_HOLE)
    handle.pwrite(bytes(512), 0)
    handle.trim(512, 4 * KIB)
    handle.pwrite(bytes(512), 8 * KIB)
    handle.zero(512, 12 * KIB, nbd.CMD_FLAG_NO_HOLE)
    handle.trim(512, 16 * KIB)
    handle.zero(512, 20 * KIB)
    assert get_extents(handle, 0, MIB) == [
        (16 * KIB, 0), (MIB - 16 * KIB, nbd.STATE_HOLE | nbd.STATE_ZERO)]


def test_largest_request_and_two_connections_agree(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(settings={"gateway.thread_count": 3})
    cluster.run("volume", "create", "disk", "--size", "64M", "--count", 6)
    data = os.urandom(32 * MIB)
    for index, length in enumerate([32 * MIB, 512, 512, 512, 512, 512]):
        with cluster.connect(f"disk{index}") as first, cluster.connect(f"disk{index}") as second:
            assert first.can_multi_conn()
            first.pwrite(data[:length], 512)
            assert second.pread(length, 512) == data[:length]


def test_invalid_requests_get_errors_and_the_connection_continues(cluster: Cluster) -> None:
    client = RawClient(cluster.create_volume("disk")).open_export()
    data = os.urandom(512)
    assert client.call(raw_nbd.WRITE, 0, 512, data) == 0

    assert client.call(raw_nbd.WRITE, GIB, 512, bytes(512)) == errno.ENOSPC
    assert client.call(raw_nbd.WRITE, (1 << 64) - 512, 1024, bytes(1024)) == errno.ENOSPC
    assert client.call(raw_nbd.WRITE_ZEROES, 0, GIB + 512) == errno.ENOSPC
    assert client.call(raw_nbd.WRITE_ZEROES, 0, 512, flags=0x12) == errno.ENOTSUP
    assert client.call(raw_nbd.WRITE, 0, 33 * MIB, bytes(33 * MIB)) == errno.EINVAL
    assert client.call(raw_nbd.WRITE, 1, 512, bytes(512)) == errno.EINVAL
    assert client.call(raw_nbd.WRITE, 0, 512, bytes(512), flags=0x100) == errno.EINVAL
    for command, offset, length in [
            (raw_nbd.READ, GIB - 512, 1024), (raw_nbd.READ, 0, 100), (raw_nbd.READ, 0, 0),
            (raw_nbd.READ, 0, GIB), (raw_nbd.WRITE, 0, 0), (raw_nbd.TRIM, 0, GIB + 512),
            (raw_nbd.CACHE, GIB, 512), (raw_nbd.BLOCK_STATUS, 0, 512), (99, 0, 512)]:
        assert client.call(command, offset, length) == errno.EINVAL, (command, offset, length)

    assert client.call(raw_nbd.CACHE, 0, 512) == 0
    assert client.read(0, 512) == data
    client.socket.sendall(bytes(28))
    assert client.is_closed()
    with cluster.connect("disk") as handle:
        assert handle.pread(512, 0) == data


def test_invalid_options_get_errors_and_negotiation_continues(cluster: Cluster) -> None:
    uri = cluster.create_volume("disk")
    client = RawClient(uri)
    for option, data, expected in [
            (11, b"", raw_nbd.REPLY_UNSUPPORTED), (1234, b"data", raw_nbd.REPLY_UNSUPPORTED),
            (raw_nbd.OPTION_STARTTLS, b"", raw_nbd.REPLY_POLICY),
            (raw_nbd.OPTION_LIST, b"x", raw_nbd.REPLY_INVALID),
            (raw_nbd.OPTION_GO, b"\xff\xff\xff\xffdisk", raw_nbd.REPLY_INVALID),
            (raw_nbd.OPTION_GO, encode_string(b"disk") + b"\0\1", raw_nbd.REPLY_INVALID),
            (raw_nbd.OPTION_GO, encode_string(b"") + b"\0\0", raw_nbd.REPLY_UNKNOWN),
            (raw_nbd.OPTION_GO, encode_string(b"\xff\n") + b"\0\0", raw_nbd.REPLY_UNKNOWN),
            (raw_nbd.OPTION_SET_META_CONTEXT, encode_string(b"disk") + bytes(4),
             raw_nbd.REPLY_INVALID)]:
        assert client.call_option(option, data) == expected, (option, data)
    assert client.open_export().read(0, 512) == bytes(512)

    client = RawClient(uri)
    assert client.call_option(raw_nbd.OPTION_GO, length=1 << 31) == raw_nbd.REPLY_TOO_BIG
    assert client.is_closed()
    assert RawClient(uri, client_flags=7).is_closed()
    client = RawClient(uri)
    assert client.call_option(raw_nbd.OPTION_ABORT) == raw_nbd.REPLY_ACK
    assert client.is_closed()


def test_export_name_option_opens_a_volume_or_disconnects(cluster: Cluster) -> None:
    uri = cluster.create_volume("disk")
    for client_flags, padding in [(1, 124), (3, 0)]:
        client = RawClient(uri, client_flags)
        client.send_option(raw_nbd.OPTION_EXPORT_NAME, b"disk")
        assert struct.unpack(">QH", client.receive(10))[0] == GIB
        assert client.receive(padding) == bytes(padding)
        assert client.read(0, 512) == bytes(512)
    client = RawClient(uri)
    client.send_option(raw_nbd.OPTION_EXPORT_NAME, b"missing")
    assert client.is_closed()


def test_unknown_volume_is_named_in_the_error(cluster: Cluster) -> None:
    result = run_program("qemu-img", "info", cluster.get_nbd_uri("missing"), check=False)
    assert result.returncode == 1
    assert "volume 'missing' does not exist" in result.stderr


def test_client_that_reads_no_replies_costs_bounded_memory(cluster: Cluster) -> None:
    uri = cluster.create_volume("disk")
    data = os.urandom(MIB)
    with cluster.connect("disk") as handle:
        handle.pwrite(data, 0)
        client = RawClient(uri).open_export()
        for _ in range(1000):
            client.send_request(raw_nbd.READ, 0, MIB)
        for _ in range(200):
            assert handle.pread(MIB, 0) == data

    with open(f"/proc/{cluster.get_node('gateway-1')['pid']}/status") as status:
        peak_kib = next(int(line.split()[1]) for line in status if line.startswith("VmHWM"))
    # AddressSanitizer keeps freed memory in a quarantine of 256 MiB.
    quarantine_bytes = 256 * MIB if b"__asan_init" in CATENA.read_bytes() else 0
    assert peak_kib * KIB < 500 * MIB + quarantine_bytes
    for _ in range(1000):
        assert client.receive_error() == 0
        assert client.receive(MIB) == data


def test_full_disk_refuses_only_new_blocks(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(servers=3)
    cluster.create_volume("disk")
    cluster.create_volume("other")
    chunk = os.urandom(256 * KIB)
    with cluster.connect("other") as other:
        other.pwrite(os.urandom(8 * MIB), 0)
    with cluster.connect("disk") as handle:
        with pytest.raises(nbd.Error) as failure:
            for end in range(0, GIB, len(chunk)):
                handle.pwrite(chunk, end)
        assert failure.value.errnum == errno.ENOSPC
        assert 48 * MIB <= end <= 56 * MIB

        new_chunk = os.urandom(len(chunk))
        for offset in range(0, end, len(chunk)):
            assert handle.pread(len(chunk), offset) == chunk
            handle.pwrite(new_chunk, offset)
        handle.trim(8 * MIB, 0)
        wait_for_space(handle, 4 * MIB, 512 * MIB)
        cluster.run("volume", "delete", "other", "--force")
        wait_for_space(handle, 8 * MIB, 768 * MIB)
        assert handle.pread(len(chunk), 8 * MIB) == new_chunk


def wait_for_space(handle: Any, length: int, offset: int) -> None:
    def try_write() -> bool:
        try:
            handle.pwrite(os.urandom(length), offset)
        except nbd.Error as error:
            assert error.errnum == errno.ENOSPC
            return False
        return True

    wait_until(try_write, f"a write of {length} new bytes succeeds")


def test_failing_connections_are_logged_at_a_bounded_rate(cluster: Cluster) -> None:
    uri = cluster.create_volume("data", MIB)
    start_time = time.monotonic()
    for _ in range(300):
        client = RawClient(uri).open_export()
        assert client.call(raw_nbd.READ, MIB, 512) == errno.EINVAL
        client.send_request(raw_nbd.DISCONNECT)
        client.socket.close()
    cluster.stop("gateway-1")  # It writes the rest of its log.
    log = (cluster.directory / "logs/gateway-1.log").read_text()
    assert 0 < log.count("first failed request") <= 21 + 2 * (time.monotonic() - start_time)
