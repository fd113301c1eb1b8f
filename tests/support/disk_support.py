"""Steps that the tests of old disks and damaged blocks share."""
import contextlib
import mmap
import os
import signal
import struct
import subprocess

from harness import BLOCK_SIZE, require_condition

GATEWAYS = ["gateway-1", "gateway-2"]
PAGE_ENTRY_BYTES = 204 * 20
MARKED_BLOCK = b"the damaged one " * (BLOCK_SIZE // 16)


def copy_file(source_path, destination_path):
    subprocess.run(["cp", "--sparse=always", source_path, destination_path], check=True)


def save_stores(cluster, servers):
    for server in servers:
        copy_file(cluster.get_store_path(server), cluster.directory / f"old-{server}")


def restore_stores(cluster, servers):
    for server in servers:
        copy_file(cluster.directory / f"old-{server}", cluster.get_store_path(server))


@contextlib.contextmanager
def lose_power_afterwards(cluster):
    """Kills every node within milliseconds of the end of the block."""
    process_ids = [node["pid"] for node in cluster.ps()]
    yield
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL)
    cluster.kill()


def damage_marked_block(cluster, servers):
    """Corrupts MARKED_BLOCK in the stores of `servers`, which keep running."""
    for server in servers:
        with open(cluster.get_store_path(server), "r+b") as file:
            with mmap.mmap(file.fileno(), 0) as store:
                offset = store.find(MARKED_BLOCK)
                require_condition(offset >= 0, f"server={server} lacks the marked block")
                store[offset:offset + 4] = b"####"


def find_map_pages(store_path, block):
    """Returns the offset of each stored map page that has an entry for `block`."""
    with open(store_path, "rb") as store:
        log_blocks, checkpoint_blocks, page_blocks = struct.unpack_from("<3Q", store.read(136), 64)
        area_offset = (1 + log_blocks + 2 * checkpoint_blocks) * BLOCK_SIZE
        area = os.pread(store.fileno(), page_blocks * BLOCK_SIZE, area_offset)
    return [area_offset + offset for offset in range(0, len(area), BLOCK_SIZE)
            if (block,) in struct.iter_unpack("<I16x", area[offset:offset + PAGE_ENTRY_BYTES])]


def flip_bit(store_path, offset):
    with open(store_path, "r+b", buffering=0) as store:
        os.pwrite(store.fileno(), bytes([os.pread(store.fileno(), 1, offset)[0] ^ 1]), offset)
