"""`snapshot export --since --force` replaces a file of its own backing chain.

Promise: the overlay, on the image of the older snapshot, equals the snapshot.

What goes wrong: docs/backup.md names the files after weekdays. In the second week the export is
refused with "exists: pass --force to replace it". With --force it exits with 0, and replaces the
only full image by an overlay whose chain leads back to itself. No backup of that volume can be
restored any more, although --backing named the right image.

Cause: check_incremental_options (src/cli/image_commands.cc) compares FILE only with the file that
--backing names, and not with the rest of that file's chain.
"""
import os

import pytest

from cluster import MIB, run_program

SIZE_BYTES = 4 * MIB


@pytest.mark.open_bug("reused_name")
@pytest.mark.parametrize("last_name", ["mon", "wed"], ids=["reused_name", "control"])
def test_previous_backup_survives_the_next_export(cluster, work_directory, last_name):
    cluster.run_command("volume", "create", "vm1", "--size", SIZE_BYTES)
    with cluster.connect("vm1") as guest:
        guest.pwrite(data := os.urandom(SIZE_BYTES), 0)
    cluster.run_command("snapshot", "create", "vm1@mon")
    cluster.run_command("snapshot", "export", "vm1@mon", work_directory / "vm1-mon.qcow2")
    cluster.run_command("snapshot", "create", "vm1@tue")
    cluster.run_command("snapshot", "export", "vm1@tue", work_directory / "vm1-tue.qcow2",
                        "--since", "mon", "--backing", "vm1-mon.qcow2")
    cluster.run_command("snapshot", "delete", "vm1@mon")

    cluster.run_command("snapshot", "create", f"vm1@{last_name}")
    cluster.try_command("snapshot", "export", f"vm1@{last_name}",
                        work_directory / f"vm1-{last_name}.qcow2", "--force",
                        "--since", "tue", "--backing", "vm1-tue.qcow2")

    # Unlike `convert`, `info` detects a loop of backing files.
    run_program("qemu-img", "info", "--backing-chain", work_directory / "vm1-tue.qcow2")
    run_program("qemu-img", "convert", work_directory / "vm1-tue.qcow2", work_directory / "vm1.raw")
    assert (work_directory / "vm1.raw").read_bytes() == data
