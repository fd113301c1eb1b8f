"""A disk error that the kernel reports to an RWF_DSYNC write instead of fdatasync. Needs root."""
import os
import time

import pytest

from harness import BLOCK_SIZE, IO_TIMEOUT, require_condition
from faulty_disk import (FAIL_FLUSH, FAIL_WRITE, NO_FAULT, move_store_to_faulty_device)

SERVER = "storage-1"
MAX_ATTEMPT_COUNT = 10
QUEUE_DEPTH = 3

pytestmark = pytest.mark.loop_device


def count_store_failures(cluster):
    return (cluster.directory / "logs" / f"{SERVER}.log").read_text().count("has failed")


@pytest.mark.parametrize("is_buffered, fault_kind", [
    pytest.param(False, NO_FAULT, id="control_direct_no_fault"),
    pytest.param(True, NO_FAULT, id="control_buffered_no_fault"),
    pytest.param(False, FAIL_WRITE, id="control_direct_failed_write"),
    pytest.param(False, FAIL_FLUSH, id="trigger_direct_failed_flush"),
    pytest.param(True, FAIL_WRITE, id="trigger_buffered_failed_write"),
])
def test_disk_error_fails_store_or_loses_nothing(start_cluster, is_buffered, fault_kind):
    """A durable write includes a flush, whose failure may discard earlier writes. The store must
    fail, although a retry and the next fdatasync would succeed."""
    # The long timeout keeps the slow FUSE disk in the chain.
    cluster = start_cluster(capacity="256M", settings=[
        f"storage.buffered_io={str(is_buffered).lower()}", "failure_timeout=30s"])
    fault = move_store_to_faulty_device(cluster, SERVER)
    cluster.run_command("volume", "create", "v", "--size", "256M")
    client = cluster.connect_client("v")
    next_block = 0

    def write_new_blocks(block_count):
        nonlocal next_block
        cookies = []
        for block in range(next_block, next_block + block_count):
            cookies.append(client.start_write(os.urandom(BLOCK_SIZE), block))
            while len(cookies) >= QUEUE_DEPTH or (cookies and block
                                                  == next_block + block_count - 1):
                require_condition(client.wait_for_reply(cookies.pop(0), IO_TIMEOUT), "no reply")
        next_block += block_count

    for attempt in range(MAX_ATTEMPT_COUNT):
        require_condition(cluster.wait_for_health(), "the cluster is not healthy")
        failure_count = count_store_failures(cluster)
        write_new_blocks(600)
        fault.value = fault_kind
        write_new_blocks(600)
        while fault.value != NO_FAULT:
            write_new_blocks(50)
        time.sleep(1)
        has_store_failed = count_store_failures(cluster) > failure_count
        status = cluster.run_process("status").stdout.splitlines()[0]
        cluster.kill(SERVER)
        report = cluster.check_store(SERVER)
        assert has_store_failed or report["damaged_blocks"] == 0, (
            f"attempt={attempt}: the store did not fail, but lacks {report['damaged_blocks']} "
            f"acknowledged blocks; {status}")
        cluster.start(SERVER)
