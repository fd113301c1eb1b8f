"""Promises (docs/nbd.md): if the gateway's disk is full, only new clients wait. An owner is
released when it exits, any client may read, and a machine restarts elsewhere within 30 s.

A volume is resized under a running VM. Later the disk of its gateway is full, and the VM
reconnects. 1. The running VM hangs in its handshake until the disk has space. 2. If the operator
kills it and boots it on a healthy host, even the first read there hangs without limit, and `status`
blames the healthy gateway.

Cause: ClientTable::resume_session saves the record if the size has changed. While that save is
pending, ClientSession::is_open is false and ClientSession::advance sends no RELEASE. The gateway
answers every owner query with ENDING, which counts as an answer, so the head neither expires the
owner nor ends the ACCESS of another client (OwnerMonitor::take_verdict).
"""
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


@pytest.mark.open_bug("resized")
@with_and_without_resize
def test_running_vm_reconnects(owner):
    assert owner.try_write("B", WRITE_TIMEOUT), f"no reply within {WRITE_TIMEOUT} s"


@pytest.mark.open_bug("resized")
@with_and_without_resize
def test_killed_vm_restarts_on_another_host(cluster, owner):
    owner.try_write("A", 5)
    owner.process.kill()
    owner.process.wait()
    successor = cluster.start_vm("v", "gateway-2")
    assert successor.read_character(SUCCESSOR_TIMEOUT) == "A", (
        f"the first read has no reply within {SUCCESSOR_TIMEOUT} s")
    assert successor.try_write("N", SUCCESSOR_TIMEOUT)
