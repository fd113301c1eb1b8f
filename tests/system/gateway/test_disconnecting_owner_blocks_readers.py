"""A new client reads beside an owner that is paused while it disconnects.

The owner has shut down its sending side, and its NBD_CMD_DISC waits behind unsent replies.
"""
import time

import nbd
import pytest

from harness import make_block
from ownership_support import get_socket_uri

MIB = 1 << 20
READ_TIMEOUT = 70


@pytest.mark.parametrize("is_disconnecting", [True, False], ids=["disconnecting", "control"])
def test_new_client_reads_beside_a_paused_owner(cluster, is_disconnecting):
    cluster.run_command("volume", "create", "v", "--size", "32M")
    owner = nbd.NBD()
    owner.connect_uri(get_socket_uri(cluster))
    owner.pwrite(make_block("A"), 0)
    buffers = [nbd.Buffer(MIB) for _ in range(32)]
    for index, buffer in enumerate(buffers):
        owner.aio_pread(buffer, index * MIB)
    if is_disconnecting:
        owner.aio_disconnect(0)
    time.sleep(1)  # The handle is not polled any more.

    reader = cluster.start_vm("v", "gateway-2")
    assert reader.read_character(READ_TIMEOUT) == "A", f"no reply within {READ_TIMEOUT} s"
