"""Open bug: sockets do not record which of two writes reached a paused gateway first."""
import pytest

from harness import BLOCK_SIZE, make_block
from ownership_support import create_volume
from raw_nbd import WRITE, RawClient

ROUND_COUNT = 4


@pytest.mark.open_bug
def test_later_write_of_either_connection_lands_last(cluster):
    create_volume(cluster)
    clients = [RawClient(cluster.get_nbd_uri("v")).open_export() for _ in range(2)]
    for _ in range(ROUND_COUNT):
        for order in (clients, clients[::-1]):
            cluster.pause("gateway-1")
            clients[0].send_request(WRITE, BLOCK_SIZE, BLOCK_SIZE, make_block("F"))
            for client, character in zip(order, "ON"):
                client.send_request(WRITE, 0, BLOCK_SIZE, make_block(character))
            cluster.resume("gateway-1")
            for client in (clients[0], *clients):
                client.receive_error()

            assert clients[0].read(0, BLOCK_SIZE)[:1] == b"N"
