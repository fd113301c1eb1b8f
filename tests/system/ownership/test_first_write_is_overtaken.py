"""A connection's first write precedes a much later write of the client's other connection."""
import time

import nbd
import pytest

from harness import BLOCK_SIZE, NbdClient, make_block

IOPS_LIMIT = 300
BACKLOG_COUNT = 2500
WRITE_INTERVAL = 1  # Seconds between the two writes of block 0.


def start_write(handle, character, block):
    handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(make_block(character))),
                      block * BLOCK_SIZE, completion=lambda error: 1)


def poll_handles(handles, duration=60):
    deadline = time.monotonic() + duration
    while time.monotonic() < deadline and (busy_handles := [
            handle for handle in handles if handle.aio_in_flight()]):
        for handle in busy_handles:
            handle.poll(1)


@pytest.mark.parametrize("has_written", [False, True], ids=["first_write", "control"])
def test_first_write_precedes_later_write(cluster, has_written):
    cluster.run_command("volume", "create", "v", "--size", "16M", "--iops-limit", IOPS_LIMIT,
                        "--burst-seconds", 1)
    arguments = cluster.get_qemu_arguments("v")
    first_handle = NbdClient(arguments).handle
    if has_written:
        second_handle = NbdClient(arguments).handle
        second_handle.pwrite(make_block("F"), BLOCK_SIZE)
    for block in range(1, BACKLOG_COUNT):
        start_write(first_handle, "F", block)
    poll_handles([first_handle], WRITE_INTERVAL)
    if not has_written:
        second_handle = NbdClient(arguments).handle

    start_write(second_handle, "A", 0)
    poll_handles([first_handle, second_handle], WRITE_INTERVAL)
    start_write(first_handle, "B", 0)
    poll_handles([first_handle, second_handle])

    assert first_handle.pread(BLOCK_SIZE, 0)[:1] == b"B"
