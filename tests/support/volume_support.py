"""Steps on one volume that tests of several areas share."""
from harness import BLOCK_SIZE, HELD_REQUEST_TIMEOUT


def write_volume(cluster, volume, data, first_block=0):
    client = cluster.connect_client(volume)
    client.write_data(data, first_block)
    client.close_connection()


def read_first_character(cluster, volume, timeout=HELD_REQUEST_TIMEOUT):
    """Returns the first byte that a new client reads, or None if it is refused or held."""
    machine = cluster.start_qemu(cluster.get_qemu_arguments(volume), timeout=timeout)
    character = machine.read_character(timeout) if machine.is_open else None
    machine.process.kill()
    return character


def get_data_loss(cluster, volume):
    return cluster.run_json("volume", "show", volume)["data_loss"]


def fill_blocks(cluster, volume, character, block_count=16, gateway="gateway-1"):
    client = cluster.connect_client(volume, gateway)
    for first_block in range(0, block_count, 256):
        client.write_data(character.encode() * BLOCK_SIZE * min(256, block_count - first_block),
                          first_block)
    client.close_connection()


def list_volumes(cluster, *options):
    """Returns the listed volumes by name."""
    return {volume["name"]: volume for volume in cluster.run_json("volume", "list", *options)}
