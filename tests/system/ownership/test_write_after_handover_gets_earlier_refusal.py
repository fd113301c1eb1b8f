"""The first write after a handover does not get the refusal of an earlier write that waited for
memory.
"""
import contextlib
import time

import nbd
import pytest

from harness import IO_TIMEOUT, make_block, require_condition
from ownership_support import get_socket_uri, start_writer

KIB = 1 << 10


def open_connection(cluster):
    handle = nbd.NBD()
    handle.connect_uri(get_socket_uri(cluster))
    return handle


def poll_handles(handles, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline and any(handle.aio_in_flight() for handle in handles):
        for handle in handles:
            if handle.aio_in_flight():
                handle.poll(5)


@pytest.mark.parametrize("read_size", [3072 * KIB, 4 * KIB], ids=["large_read", "control"])
def test_first_write_after_a_handover_succeeds(cluster, read_size):
    cluster.run_command("volume", "create", "v", "--size", "32M")
    owner = start_writer(cluster, "A")
    reader, writer = open_connection(cluster), open_connection(cluster)
    reader.aio_pread(read_buffer := nbd.Buffer(read_size), 0)
    time.sleep(0.5)
    cookie = writer.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(3584 * KIB)), 0)
    poll_handles([writer], 0.5)
    poll_handles([reader, writer], 1)
    del read_buffer
    owner.write_block("B")
    poll_handles([writer], IO_TIMEOUT)
    with contextlib.suppress(nbd.Error):
        writer.aio_command_completed(cookie)
        require_condition(False, "the held write was not refused")

    cluster.run_command("volume", "handover", "v", "gateway-1")
    try:
        writer.pwrite(make_block("N"), 0)
    except nbd.Error as error:
        raise AssertionError(f"the write after the handover failed: {error}") from error
