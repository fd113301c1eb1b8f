"""The documented restore of a chain of increments equals the snapshot, whatever their names."""
import os

import pytest

from cluster import MIB, run_program

SNAPSHOTS = ["mon", "tue", "wed"]
SIZE_BYTES = 4 * MIB


@pytest.mark.parametrize("name_pattern, full_options", [
    pytest.param("vm1-{}.img", [], id="img_extension"),
    pytest.param("vm1-{}", ["--format", "qcow2"], id="format_option"),
    pytest.param("vm1-{}T02:00.qcow2", [], id="colon"),
    pytest.param("vm1-{}.qcow2", [], id="control")])
def test_documented_restore_equals_the_snapshot(cluster, work_directory, name_pattern,
                                                full_options):
    cluster.run_command("volume", "create", "vm1", "--size", SIZE_BYTES)
    expected = bytearray(SIZE_BYTES)
    for index, snapshot in enumerate(SNAPSHOTS):
        expected[index * MIB:(index + 1) * MIB] = data = os.urandom(MIB)
        with cluster.connect("vm1") as guest:
            guest.pwrite(data, index * MIB)
        cluster.run_command("snapshot", "create", f"vm1@{snapshot}")
        older = SNAPSHOTS[index - 1]
        options = ["--since", older, "--backing", name_pattern.format(older)]
        image = work_directory / name_pattern.format(snapshot)
        if not cluster.try_command("snapshot", "export", f"vm1@{snapshot}", image,
                                   *(options if index else full_options)):
            assert name_pattern != "vm1-{}.qcow2", "the documented export is refused"
            return  # A refusal of the name would also be correct.

    run_program("qemu-img", "convert", "-O", "qcow2", image, work_directory / "joined.qcow2")
    cluster.run_command("volume", "import", "restored", work_directory / "joined.qcow2")
    with cluster.connect("restored") as reader:
        restored = reader.pread(SIZE_BYTES, 0)
    wrong_offsets = [offset for offset in range(0, SIZE_BYTES, MIB)
                     if restored[offset:offset + MIB] != expected[offset:offset + MIB]]
    assert not wrong_offsets
