"""A process that is a volume's only writer can write again while it reads through another gateway
of its host."""
import pytest

from harness import IO_TIMEOUT, make_block, require_condition
from ownership_support import create_volume, wait_for_connection_count


@pytest.mark.parametrize("reader_gateway, reopens_for_read",
                         [("gateway-2", True), ("gateway-2", False), ("gateway-1", True)],
                         ids=["second_gateway", "control_without_read", "control_with_one_gateway"])
def test_only_writer_writes_again(cluster, reader_gateway, reopens_for_read):
    def close_client(client):
        client.close_connection()
        wait_for_connection_count(cluster, int(reader_gateway == "gateway-1"))

    create_volume(cluster)
    writer = cluster.connect_client("v")
    require_condition(cluster.connect_client("v", reader_gateway).read_data(0), "the read failed")
    writer.write_blocks("A", 0, 1)
    close_client(writer)
    if reopens_for_read:
        verifier = cluster.connect_client("v")
        require_condition(verifier.read_data(0) == make_block("A"), "the read is wrong")
        close_client(verifier)

    writer = cluster.connect_client("v")
    assert writer.wait_for_reply(writer.start_write(make_block("B"), 0), IO_TIMEOUT)
