"""An incremental export needs only the changed blocks, so an unchanged lost one is harmless."""
import pytest

from cluster import run_program
from disk_support import MARKED_BLOCK, damage_marked_block
from harness import make_block, require_condition


@pytest.mark.parametrize("is_damaged", [True, False], ids=["damaged", "control"])
def test_increment_is_exported(cluster, work_directory, is_damaged):
    cluster.create_volume("v", "16M")
    client = cluster.connect_client("v")
    expected = MARKED_BLOCK + make_block("A") * 63
    client.write_data(expected, 0)
    cluster.run_command("snapshot", "create", "v@a")
    cluster.run_command("snapshot", "export", "v@a", work_directory / "a.qcow2")
    client.write_data(make_block("B"), 64)
    cluster.run_command("snapshot", "create", "v@b")
    if is_damaged:
        damage_marked_block(cluster, cluster.get_chain("v"))
    require_condition((client.read_data(0) is None) == is_damaged,
                      f"the read contradicts {is_damaged=}")

    result = cluster.run_process("snapshot", "export", "v@b", work_directory / "b.qcow2",
                                 "--since", "a", "--backing", "a.qcow2")

    assert result.returncode == 0, result.stderr
    run_program("qemu-img", "convert", work_directory / "b.qcow2", work_directory / "b.raw")
    assert (work_directory / "b.raw").read_bytes().startswith(expected + make_block("B"))
