"""`snapshot export --since --backing` succeeds with a chain that restores wrongly or not at all.

Promise: the overlay, on the image of the older snapshot, equals the snapshot.

What goes wrong, although --backing names the right image and every export exits with 0:
- An increment is qcow2 under any name without a known extension, such as `tue.img` or `vm1-tue`.
  The next increment records it as `raw`. The documented restore then succeeds, and the unchanged
  blocks of the restored volume hold the bytes of the qcow2 container, or zeroes. The same follows
  a full export with `--format qcow2` to such a name.
- A name with a colon, such as a time of day, is recorded unchanged. QEMU takes its start for a
  protocol, so the documented restore fails.

Cause: export_changes (src/cli/image_commands.cc) takes the backing format from the name alone,
while check_incremental_options accepts any unknown extension for a qcow2 file.
Qcow2Writer::finish stores the name without a leading `./`.
"""
import os

import pytest

from cluster import MIB, run_program

SNAPSHOTS = ["mon", "tue", "wed"]
SIZE_BYTES = 4 * MIB


@pytest.mark.open_bug("colon", "format_option", "img_extension")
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
