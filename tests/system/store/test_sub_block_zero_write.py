"""A write of 512 zero bytes keeps a block that NO_HOLE has allocated."""
import errno
import os

import nbd
import pytest

from harness import BLOCK_SIZE, require_condition

REQUEST_BLOCKS = 1024


def try_write(client, data, offset):
    """Returns the error number of the write, or 0."""
    try:
        client.handle.pwrite(data, offset)
    except nbd.Error as error:
        return error.errnum
    return 0


def fill_volume(client, first_block):
    """Writes from `first_block` until ENOSPC. Returns the block of the refused request."""
    data, block = os.urandom(REQUEST_BLOCKS * BLOCK_SIZE), first_block
    while (error_number := try_write(client, data, block * BLOCK_SIZE)) == 0:
        block += REQUEST_BLOCKS
    require_condition(error_number == errno.ENOSPC, f"unexpected error_number={error_number}")
    return block


@pytest.mark.parametrize("write_size", [BLOCK_SIZE, 512], ids=["control", "trigger"])
def test_overwrite_of_preallocated_block_succeeds(start_cluster, write_size):
    cluster = start_cluster(capacity="64M")
    cluster.run_command("volume", "create", "v", "--size", "1G")
    client = cluster.connect_client("v")
    client.handle.zero(16 * BLOCK_SIZE, 0, nbd.CMD_FLAG_NO_HOLE)
    require_condition(try_write(client, bytes(write_size), 0) == 0, "the write of zeroes failed")
    fill_volume(client, 16)
    assert try_write(client, b"x" * BLOCK_SIZE, 0) == 0, "block 0 is no longer allocated"
