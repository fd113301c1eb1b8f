"""A flush fails once the client's writes are lost or its volume is deleted, on NBD and NVMe."""
import nbd
import pytest

import raw_nvme
from harness import BLOCK_SIZE, HEAL_TIMEOUT, make_block, require_condition, wait_until
from disk_support import restore_stores, save_stores
from metadata_support import wait_for_stamps


def is_successful(send_request):
    try:
        send_request()
    except (nbd.Error, raw_nvme.NvmeError, OSError):
        return False
    return True


def connect_client(cluster, protocol):
    """Returns functions that write, read and flush."""
    if protocol == "nbd":
        handle = cluster.connect_client("v").handle
        return handle.pwrite, lambda: handle.pread(BLOCK_SIZE, 0), handle.flush
    controller = raw_nvme.Controller(
        cluster.run_json("nvme", "create", "v", "host", "--gateway", "gateway-1"))
    return (controller.write, lambda: controller.read(BLOCK_SIZE),
            lambda: controller.io_queue.run_command(raw_nvme.FLUSH))


@pytest.mark.parametrize("command", ["flush", "control_read"])
@pytest.mark.parametrize("cause", ["accepted_loss", "deletion"])
@pytest.mark.parametrize("protocol", ["nbd", "nvme"])
def test_request_fails_after_the_write_is_gone(cluster, protocol, cause, command):
    cluster.run_command("volume", "create", "v", "--size", "1M")
    chain = cluster.get_chain("v")
    write, read, flush = connect_client(cluster, protocol)
    write(make_block("A"), 0)
    if cause == "deletion":
        cluster.run_command("volume", "delete", "v", "--force")
    else:
        wait_for_stamps(cluster)
        save_stores(cluster, chain)
        write(make_block("B"), 0)
        wait_for_stamps(cluster)
        cluster.kill(*chain)
        restore_stores(cluster, chain)
        cluster.start(*chain)
        require_condition(wait_until(lambda: cluster.try_command(
            "volume", "confirm", "v", chain[0], "--accept-loss"), HEAL_TIMEOUT), "not confirmed")
    require_condition(wait_until(lambda: not is_successful(read), HEAL_TIMEOUT), "reads succeed")

    assert not is_successful(flush if command == "flush" else read)
