"""`snapshot export --since --force` replaces no file of its own backing chain."""
import os

import pytest

from cluster import MIB, run_program

SIZE_BYTES = 4 * MIB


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
