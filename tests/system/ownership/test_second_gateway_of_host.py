"""A process does not become up to date by connecting to another gateway of its host."""
import nbd
import pytest

from cluster import wait_until
from disk_support import restore_stores, save_stores
from metadata_support import wait_for_stamps
from ownership_support import (create_volume, get_runtime_directory, start_reader, start_writer,
                               take_over_volume, wait_for_owner)


@pytest.fixture(autouse=True)
def volume(cluster):
    create_volume(cluster)


def assert_second_gateway_refuses(cluster):
    with pytest.raises(nbd.Error, match="EPERM"):
        cluster.connect_client("v", "gateway-2").write_blocks("X", 0, 1)
    assert start_reader(cluster, gateway="gateway-2").read_character() == "N"


def test_outdated_reader_cannot_write(cluster):
    cluster.connect_client("v").read_data(0, 2)
    start_writer(cluster, "N").quit_process()
    wait_for_owner(cluster, None)

    assert_second_gateway_refuses(cluster)


def test_outdated_writer_of_a_killed_gateway_cannot_write(cluster):
    cluster.connect_client("v").write_blocks("O", 0, 1)
    cluster.kill("gateway-1")
    take_over_volume(cluster).quit_process()

    assert_second_gateway_refuses(cluster)


def test_last_writer_continues(cluster):
    client = cluster.connect_client("v")
    client.write_blocks("A", 0, 1)
    client.handle = nbd.NBD()  # Closes the socket without NBD_CMD_DISC, so the client remains.

    cluster.connect_client("v", "gateway-2").write_blocks("B", 0, 1)


def test_process_writes_repeatedly_beside_its_reader_on_another_gateway(cluster):
    cluster.connect_client("v", "gateway-2").read_data(0)
    for character in "AB":
        writer = cluster.connect_client("v")
        writer.write_blocks(character, 0, 1)
        writer.handle.shutdown()


def test_process_that_has_disconnected_is_a_new_client(cluster):
    client = cluster.connect_client("v")
    client.read_data(0, 2)
    start_writer(cluster, "N").quit_process()
    directory = get_runtime_directory(cluster)
    assert list(directory.glob("*/*"))
    client.handle.shutdown()

    cluster.connect_client("v", "gateway-2").write_blocks("B", 0, 1)
    wait_until(lambda: [path.name for path in directory.iterdir()] == ["clients"],
               "gateway-1 has removed its entries")


def test_index_is_bounded_and_ends_with_the_last_connection(cluster):
    reader = cluster.connect_client("v", "gateway-2")
    for character in "ABCD":
        writer = cluster.connect_client("v")
        writer.write_blocks(character, 0, 1)
        writer.handle.shutdown()
    directory = get_runtime_directory(cluster).parent
    assert len(list(directory.glob("*/*/*"))) == 2

    reader.handle.shutdown()

    assert [path.name for path in directory.glob("*/*")] == ["clients"] * 2


@pytest.mark.parametrize("is_first_gateway_down", [False, True], ids=["running", "down"])
def test_process_whose_write_is_lost_gets_eio(cluster, is_first_gateway_down):
    chain = cluster.get_chain("v")
    client = cluster.connect_client("v")
    client.write_blocks("A", 0, 1)
    wait_for_stamps(cluster)
    save_stores(cluster, chain)
    client.write_blocks("B", 0, 1)
    wait_for_stamps(cluster)
    cluster.kill(*chain, *["gateway-1"] * is_first_gateway_down)
    restore_stores(cluster, chain)
    cluster.start(*chain)
    wait_until(lambda: cluster.try_command("volume", "confirm", "v", chain[0], "--accept-loss"),
               "volume confirm succeeds")
    assert start_reader(cluster, gateway="gateway-2").read_character() == "A"

    with pytest.raises(nbd.Error, match="EIO"):
        cluster.connect_client("v", "gateway-2").handle.pread(4096, 0)
