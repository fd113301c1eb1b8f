"""A flush is neither a read nor a write, so a later write of another client does not outdate the
client that has sent it, also if its process is connected to two gateways of its host."""
import contextlib

import nbd
import pytest

from cluster import wait_until
from harness import IO_TIMEOUT, make_block, require_condition
from ownership_support import (create_volume, start_writer, wait_for_connection_count,
                               wait_for_owner)


def send_flush(client):
    require_condition(client.wait_for_reply(client.handle.aio_flush(), IO_TIMEOUT),
                      f"no reply to the flush within {IO_TIMEOUT} s")


def try_write(client):
    with contextlib.suppress(nbd.Error):
        return client.wait_for_reply(client.start_write(make_block("X"), 0), IO_TIMEOUT)
    return False


@pytest.mark.parametrize("access", ["write", "read"])
@pytest.mark.parametrize("flushes", [True, False], ids=["flush", "control"])
def test_only_writer_moves_to_a_second_gateway(cluster, flushes, access):
    create_volume(cluster)
    first_client = cluster.connect_client("v")
    if access == "write":
        first_client.write_blocks("A", 0, 1)
    else:
        require_condition(first_client.read_data(0), "the read failed")
    second_client = cluster.connect_client("v", "gateway-2")
    if flushes:
        send_flush(second_client)
    first_client.write_blocks("B", 0, 1)
    first_client.close_connection()
    wait_for_connection_count(cluster, 0)

    assert try_write(second_client)


@pytest.mark.parametrize("gateway", ["gateway-1", "gateway-2"], ids=["two_gateways", "control"])
def test_process_that_has_only_flushed_succeeds_the_owner(cluster, gateway):
    create_volume(cluster)
    owner = start_writer(cluster, "A")
    clients = [cluster.connect_client("v", name) for name in (gateway, "gateway-2")]
    send_flush(clients[1])
    owner.write_block("B")
    owner.quit_process()
    wait_for_owner(cluster, None)

    assert try_write(clients[1])


def test_flush_fails_once_a_read_on_the_other_gateway_is_outdated(cluster):
    create_volume(cluster)
    owner = start_writer(cluster, "A")
    require_condition(cluster.connect_client("v").read_data(0), "the read failed")
    second_client = cluster.connect_client("v", "gateway-2")
    send_flush(second_client)
    owner.write_block("B")
    owner.quit_process()
    wait_for_owner(cluster, None)

    def is_flush_refused():
        try:
            send_flush(second_client)
        except nbd.Error as error:
            return error.errno == "EPERM"
        return False

    wait_until(is_flush_refused, "the first flush's confirmation has expired")
