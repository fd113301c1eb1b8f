"""`qemu-img rebase -b ''` turns an increment into a full image, which `volume import` accepts."""
import pytest

from cluster import GIB, MIB, run_program
from harness import (BLOCK_SIZE, CATENA_0_3_0_BINARY, CATENA_BINARY, convert_setup_errors,
                     make_block, require_condition)


def write_snapshot(cluster, snapshot, offsets):
    with cluster.connect("v") as handle:
        for offset in offsets:
            handle.pwrite(make_block(snapshot), offset)
    cluster.run_command("snapshot", "create", f"v@{snapshot}")


@pytest.mark.parametrize("base_offsets", [[], [0, 3 * GIB]], ids=["empty", "overwritten"])
def test_increment_that_needed_nothing_of_its_base_is_imported(cluster, work_directory,
                                                               base_offsets):
    cluster.create_volume("v", "4G")
    write_snapshot(cluster, "a", base_offsets)
    write_snapshot(cluster, "b", [0, 3 * GIB])
    increment = work_directory / "b.qcow2"
    cluster.run_command("snapshot", "export", "v@a", work_directory / "a.qcow2")
    cluster.run_command("snapshot", "export", "v@b", increment, "--since", "a",
                        "--backing", "a.qcow2")
    run_program("qemu-img", "rebase", "-b", "", increment)

    cluster.run_command("volume", "import", "restored", increment)

    run_program("qemu-img", "compare", "-f", "raw", "-F", "raw", cluster.get_nbd_uri("restored"),
                cluster.get_nbd_uri("v@b"))


@pytest.mark.open_bug("empty_base")
@pytest.mark.parametrize("base_offsets", [[], [MIB]], ids=["empty_base", "control"])
def test_rebased_increment_of_version_0_3_0_is_imported(start_cluster, work_directory,
                                                        base_offsets):
    """If the rebase copies nothing, the file equals the result of `qemu-img rebase -u`."""
    increment = work_directory / "b.qcow2"
    with convert_setup_errors():
        cluster = start_cluster(binary=CATENA_0_3_0_BINARY)
        cluster.create_volume("v", "4M")
        write_snapshot(cluster, "a", base_offsets)
        write_snapshot(cluster, "b", [0])
        cluster.run_command("snapshot", "export", "v@a", work_directory / "a.qcow2")
        cluster.run_command("snapshot", "export", "v@b", increment, "--since", "a",
                            "--backing", "a.qcow2")
        run_program("qemu-img", "rebase", "-b", "", increment)
        cluster.restart_with_binary(CATENA_BINARY)

    result = cluster.run_process("volume", "import", "restored", increment)

    require_condition(result.returncode == 0 or "holds only the changes" in result.stderr,
                      f"result={result}")
    assert result.returncode == 0, result.stderr


@pytest.mark.open_bug("zeroes")
@pytest.mark.parametrize("last_character", ["\0", "x"], ids=["zeroes", "control"])
def test_increment_whose_base_has_only_written_zeroes_is_imported(cluster, work_directory,
                                                                  last_character):
    cluster.create_volume("v", "4G")
    with cluster.connect("v") as handle:
        handle.pwrite(bytes(MIB), MIB)
        handle.pwrite(bytes(MIB - 1) + last_character.encode(), 3 * GIB)
    write_snapshot(cluster, "a", [])
    write_snapshot(cluster, "b", [0])
    increment = work_directory / "b.qcow2"
    cluster.run_command("snapshot", "export", "v@a", work_directory / "a.qcow2")
    cluster.run_command("snapshot", "export", "v@b", increment, "--since", "a",
                        "--backing", "a.qcow2")
    if last_character != "\0":
        run_program("qemu-img", "rebase", "-u", "-b", "", increment)
        assert "holds only the changes" in cluster.run_failing("volume", "import", "r", increment)
        return
    run_program("qemu-img", "rebase", "-b", "", increment)

    assert cluster.try_command("volume", "import", "restored", increment)

    run_program("qemu-img", "compare", "-f", "raw", "-F", "raw", cluster.get_nbd_uri("restored"),
                cluster.get_nbd_uri("v@b"))


@pytest.mark.parametrize("is_clone", [False, True], ids=["volume", "clone"])
@pytest.mark.parametrize("unchanged_offset", [BLOCK_SIZE, 3 * GIB])
def test_unchained_increment_that_lacks_one_block_is_refused(cluster, work_directory,
                                                             unchanged_offset, is_clone):
    cluster.create_volume("parent" if is_clone else "v", "4G")
    with cluster.connect("parent" if is_clone else "v") as handle:
        handle.pwrite(make_block("p"), unchanged_offset)
    if is_clone:
        cluster.run_command("snapshot", "create", "parent@base")
        cluster.run_command("volume", "clone", "parent@base", "v")
    write_snapshot(cluster, "a", [0])
    write_snapshot(cluster, "b", [0])
    increment = work_directory / "b.qcow2"
    cluster.run_command("snapshot", "export", "v@b", increment, "--since", "a")

    assert "holds only the changes" in cluster.run_failing("volume", "import", "r", increment)
