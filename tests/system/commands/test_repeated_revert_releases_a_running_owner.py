"""Promises (docs/snapshots.md): a revert is refused while the volume has an owner. (docs/nbd.md):
the owner on a silent gateway is released once another client's write has been held for 30 s.

A script repeats `snapshot revert` until the machine has stopped, while that machine's gateway is
paused. After 30 s one attempt succeeds, without --force or `volume attach`. The running machine
loses its acknowledged writes, reads the old data without an error, and gets EPERM.

Cause: each refused revert calls OwnershipHandler::release_ended_owner, which counts as a waiting
client. It releases not only an owner that has ended, but also one whose gateway has been silent for
the sum of those attempts.
"""
import time

import pytest

from ownership_support import create_volume, start_writer

RETRY_SECONDS = 50


@pytest.mark.open_bug("paused_gateway")
@pytest.mark.parametrize("is_gateway_paused", [True, False], ids=["paused_gateway", "control"])
def test_revert_is_refused_while_the_owner_runs(cluster, is_gateway_paused):
    create_volume(cluster)
    machine = start_writer(cluster, "A")
    cluster.run_command("snapshot", "create", "v@s")
    machine.write_block("B")

    if is_gateway_paused:
        cluster.pause("gateway-1")
    deadline = time.monotonic() + RETRY_SECONDS
    while time.monotonic() < deadline and not cluster.try_command("snapshot", "revert", "v@s"):
        time.sleep(0.5)
    cluster.resume("gateway-1")

    assert (machine.read_character(), machine.try_write("C")) == ("B", True), machine.output
