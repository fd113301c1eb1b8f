"""With `storage.buffered_io`, a scrub verifies the disk and not the page cache."""
import os
import subprocess

from harness import HEAL_TIMEOUT, make_block, require_condition, wait_until
from faulty_disk import get_data_offset

SERVER = "storage-1"


def test_scrub_repairs_damage_below_the_page_cache(start_cluster):
    cluster = start_cluster(capacity="16M",
                            settings=["recovery.scrub_interval=2s", "storage.buffered_io=true"])
    cluster.stop(SERVER)
    image = cluster.get_store_path(SERVER).rename(cluster.directory / "disk.img")
    device = subprocess.check_output(["losetup", "--find", "--show", image], text=True).strip()
    cluster.exit_stack.callback(subprocess.run, ["losetup", "--detach", device])
    cluster.get_store_path(SERVER).symlink_to(device)
    cluster.start(SERVER)
    require_condition(cluster.wait_for_health(), "the cluster is not healthy")
    cluster.run_command("volume", "create", "v", "--size", "16M")
    block = make_block("m")
    cluster.connect_client("v").write_data(block + make_block("a") * 31, 0)

    with open(image, "r+b", buffering=0) as disk:
        def find_block():
            return image.read_bytes().find(block, get_data_offset(disk.fileno()))

        require_condition(wait_until(lambda: find_block() > 0, HEAL_TIMEOUT, 1),
                          "the block is not in the data area")
        os.pwrite(disk.fileno(), bytes([block[0] ^ 1]), find_block())

        assert wait_until(lambda: find_block() > 0, HEAL_TIMEOUT, 1)
