"""An outdated machine cannot write after the file `clients` is restored from an earlier copy."""
import os
from pathlib import Path

import pytest

from disk_support import copy_file
from harness import HELD_REQUEST_TIMEOUT
from volume_support import read_first_character


@pytest.mark.parametrize("file_state", ["restored", "control_current", "control_absent"])
def test_outdated_machine_cannot_write(cluster, file_state):
    cluster.run_command("volume", "create", "v", "--size", "1M")
    path = cluster.directory / "data" / "gateway-1" / "clients"
    copy_file(path, cluster.directory / "old-clients")
    outdated_machine = cluster.start_vm("v", "gateway-1")
    outdated_machine.write_block("A")
    cluster.kill("gateway-1")
    cluster.run_command("volume", "attach", "v", "gateway-2")
    successor = cluster.start_vm("v", "gateway-2")
    successor.write_block("B")
    successor.quit_process()
    if file_state == "restored":
        copy_file(cluster.directory / "old-clients", path)
    elif file_state == "control_absent":
        path.unlink()
    cluster.start("gateway-1")

    has_written = outdated_machine.try_write("C", 2 * HELD_REQUEST_TIMEOUT)
    assert (has_written, read_first_character(cluster, "v")) == (False, "B")


def test_marker_is_refused_if_another_user_owns_it_and_ends_with_the_cluster(cluster):
    descriptors = Path(f"/proc/{cluster.get_node('gateway-1')['pid']}/fd")
    [marker] = [path for path in map(Path.resolve, descriptors.iterdir())
                if path.parent == Path("/dev/shm")]
    cluster.stop("gateway-1")
    os.chown(marker, 1, 1)
    assert "belongs to user 1" in cluster.run_failing(
        "gateway", "--config", cluster.get_node("gateway-1")["config_file"])
    cluster.run("dev", "down", "--dir", cluster.directory)
    assert not marker.exists()
