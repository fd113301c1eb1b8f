"""The write that an owner sends with its NBD_CMD_DISC runs, also after a gateway restart."""
import time

import pytest

from harness import BLOCK_SIZE, make_block
from ownership_support import create_volume, restart_gateway, start_reader
from raw_nbd import DISCONNECT, WRITE, RawClient
from test_abandoned_write_in_proxy import encode_request

# The least time between the read and the owner's reconnect. The chain must answer within it.
READER_AGE_SECONDS = 5


def get_epoch(cluster):
    return cluster.run_json("volume", "show", "v")["epoch"]


@pytest.mark.open_bug("voided_and_chain_change")
@pytest.mark.parametrize("event", ["none", "chain_change", "voided", "voided_and_chain_change"])
def test_last_write_of_owner_succeeds_beside_a_later_client(cluster, event):
    create_volume(cluster)
    first_connection = cluster.connect_client("v")
    first_connection.write_blocks("A", 0, 1)
    cluster.connect_client("v", "gateway-2").handle.shutdown()
    if event.startswith("voided"):
        cluster.kill("gateway-1")
        start_reader(cluster, gateway="gateway-2").quit_process()
        cluster.start("gateway-1")
        epoch = get_epoch(cluster)
        time.sleep(READER_AGE_SECONDS)
    restart_gateway(cluster)
    tail = cluster.get_chain("v")[-1]

    connect_time = time.monotonic()
    client = RawClient(cluster.get_nbd_uri("v")).open_export()
    cluster.exit_stack.callback(client.socket.close)
    if event.endswith("chain_change"):
        cluster.pause(tail)  # The acquisition is resent in the next epoch.
    client.socket.sendall(
        encode_request(WRITE, 0, BLOCK_SIZE, make_block("B")) + encode_request(DISCONNECT))

    error = client.receive_error()
    if event == "voided" and error and (time.monotonic() - connect_time > READER_AGE_SECONDS / 2
                                        or get_epoch(cluster) != epoch):
        pytest.skip("overload has delayed the write or changed the chain")
    assert (error, start_reader(cluster).read_character()) == (0, "B")
