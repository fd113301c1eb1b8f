"""Machines keep their rights after the file `clients` is lost or restored from an earlier copy."""
import os
import shutil

import pytest

from disk_support import copy_file
from harness import HELD_REQUEST_TIMEOUT, IO_TIMEOUT
from ownership_support import get_runtime_directory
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


@pytest.mark.parametrize("fault", ["restored", "damaged", "absent", "directory_absent"])
def test_owner_writes_after_the_loss_of_the_file(cluster, fault):
    cluster.run_command("volume", "create", "v", "--size", "1M")
    path = cluster.directory / "data" / "gateway-1" / "clients"
    old_content = path.read_bytes()
    owner = cluster.start_vm("v", "gateway-1")
    owner.write_block("A")
    cluster.kill("gateway-1")
    if fault == "directory_absent":
        shutil.rmtree(path.parent)
    elif fault == "absent":
        path.unlink()
    else:
        path.write_bytes(old_content if fault == "restored" else bytes(path.stat().st_size))
    cluster.start("gateway-1")

    assert owner.try_write("B", IO_TIMEOUT), owner.output


def test_runtime_directory_is_refused_if_another_user_owns_it_and_ends_with_the_cluster(cluster):
    directory = get_runtime_directory(cluster).parent
    cluster.stop("gateway-1")
    os.chown(directory, 1, 1)
    assert "belongs to user 1" in cluster.run_failing(
        "gateway", "--config", cluster.get_node("gateway-1")["config_file"])
    os.chown(directory, 0, 0)
    cluster.run("dev", "down", "--dir", cluster.directory)
    assert not directory.exists()
