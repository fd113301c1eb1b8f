"""`status` reports the clients that wait for a gateway's own disk."""
import contextlib
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import IO_TIMEOUT, wait_until
from ownership_support import restart_gateway


@pytest.fixture
def filler_path(cluster):
    directory = cluster.directory / "data/gateway-1"
    cluster.stop("gateway-1")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1M", "tmpfs", directory], check=True)
    cluster.exit_stack.callback(subprocess.run, ["umount", "-l", directory])
    cluster.start("gateway-1")
    cluster.run_command("volume", "create", "v", "--size", "16M")
    return directory / "filler"


def fill_disk(cluster, filler_path):
    """A started gateway replaces its file, whose last page would have room for more records."""
    with contextlib.suppress(OSError):
        filler_path.write_bytes(bytes(2 << 20))
    restart_gateway(cluster)


def has_stall(cluster):
    return any(problem["kind"] == "guest_stall" for problem in cluster.get_status()["problems"])


def test_status_reports_a_negotiation_that_waits_for_the_gateways_disk(cluster, filler_path):
    fill_disk(cluster, filler_path)
    with ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.start_vm, "v")
        assert wait_until(lambda: has_stall(cluster), IO_TIMEOUT)
        filler_path.unlink()
        assert start.result().try_write("a")


def test_status_reports_a_write_that_waits_for_the_gateways_disk(cluster, filler_path):
    """The client's first access cannot be saved."""
    machine = cluster.start_vm("v")
    fill_disk(cluster, filler_path)
    assert wait_until(lambda: not has_stall(cluster), IO_TIMEOUT)
    machine.start_write("a")
    assert wait_until(lambda: has_stall(cluster), IO_TIMEOUT)
    filler_path.unlink()
    assert machine.wait_for_write(IO_TIMEOUT)
