"""A full disk of the gateway holds neither the reconnect to a resized volume nor a release."""
import contextlib
import subprocess

import pytest

from ownership_support import create_volume, restart_gateway, start_writer

WRITE_TIMEOUT = 20
SUCCESSOR_TIMEOUT = 50  # Exceeds the 30 s after which a silent owner is released.

with_and_without_resize = pytest.mark.parametrize("is_resized", [True, False],
                                                  ids=["resized", "control"])


@pytest.fixture
def owner(cluster, is_resized):
    """A VM that has lost its connection to a gateway whose disk is full."""
    directory = cluster.directory / "data/gateway-1"
    cluster.stop("gateway-1")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1M", "tmpfs", directory], check=True)
    cluster.exit_stack.callback(subprocess.run, ["umount", "-l", directory])
    cluster.start("gateway-1")
    create_volume(cluster)
    machine = start_writer(cluster, "A")
    if is_resized:
        cluster.run_command("volume", "resize", "v", "--size", "32M")
    machine.write_block("A")
    with contextlib.suppress(OSError):
        (directory / "filler").write_bytes(bytes(2 << 20))
    restart_gateway(cluster)
    return machine


@with_and_without_resize
def test_running_vm_reconnects(owner):
    assert owner.try_write("B", WRITE_TIMEOUT), f"no reply within {WRITE_TIMEOUT} s"


@with_and_without_resize
def test_killed_vm_restarts_on_another_host(cluster, owner):
    owner.try_write("A", 5)
    owner.process.kill()
    owner.process.wait()
    successor = cluster.start_vm("v", "gateway-2")
    assert successor.read_character(SUCCESSOR_TIMEOUT) == "A", (
        f"the first read has no reply within {SUCCESSOR_TIMEOUT} s")
    assert successor.try_write("N", SUCCESSOR_TIMEOUT)
