"""An increment that `snapshot export` writes restores to its snapshot, and breaks no other one."""
import os
import shutil

import pytest

from cluster import MIB, run_program

BLOCK_SIZE = 4096
SIZE_BYTES = 4 * MIB


def create_snapshots(cluster, volume, names, size_bytes=SIZE_BYTES):
    """Each snapshot has another MiB of random data."""
    cluster.create_volume(volume, size_bytes)
    with cluster.connect(volume) as guest:
        for index, name in enumerate(names):
            guest.pwrite(os.urandom(MIB), index * MIB)
            cluster.run("snapshot", "create", f"{volume}@{name}")


def format_increment_command(directory, newer, older, backing=None):
    return ("snapshot", "export", f"v@{newer}", directory / f"{newer}.qcow2", "--since", older,
            "--backing", backing or f"{older}.qcow2")


def assert_restores(cluster, image, snapshot):
    run_program("qemu-img", "compare", "-F", "raw", image, cluster.get_nbd_uri(snapshot))


@pytest.fixture
def chain_directory(cluster, work_directory):
    """Has the full image a.qcow2 and the increment b.qcow2. Snapshot v@c is not exported."""
    directory = work_directory / "backup"
    directory.mkdir()
    create_snapshots(cluster, "v", "abc")
    cluster.run("snapshot", "export", "v@a", directory / "a.qcow2")
    cluster.run(*format_increment_command(directory, "b", "a"))
    return directory


@pytest.mark.parametrize("pattern, full_format", [
    ("{}.img", None), ("{}", "qcow2"), ("{}T02:00.qcow2", None), ("{}.qcow2", "raw"),
    ("{}.bak", "vmdk"), ("{}.bak", "vpc"), ("json:{}", "vdi")])
def test_chain_restores_under_any_names(cluster, work_directory, pattern, full_format):
    create_snapshots(cluster, "v", "abc")
    cluster.run("snapshot", "export", "v@a", work_directory / pattern.format("a"),
                *(["--format", full_format] if full_format else []))
    for older, newer in ("ab", "bc"):
        image = work_directory / pattern.format(newer)
        cluster.run("snapshot", "export", f"v@{newer}", image, "--since", older, "--backing",
                    pattern.format(older))
        assert_restores(cluster, image, f"v@{newer}")


def test_raw_base_whose_guest_wrote_a_qcow2_header_stays_raw(cluster, work_directory):
    run_program("qemu-img", "create", "-f", "qcow2", work_directory / "nested", SIZE_BYTES)
    cluster.create_volume("v", SIZE_BYTES)
    with cluster.connect("v") as guest:
        guest.pwrite((work_directory / "nested").read_bytes().ljust(MIB, b"\0"), 0)
    for name in "ab":
        cluster.run("snapshot", "create", f"v@{name}")
    cluster.run("snapshot", "export", "v@a", work_directory / "a.img")
    cluster.run(*format_increment_command(work_directory, "b", "a", "a.img"))
    assert_restores(cluster, work_directory / "b.qcow2", "v@b")


@pytest.mark.parametrize("fault", ["older_image", "other_volume", "replaced_ancestor",
                                   "written_ancestor", "written_base", "unchained_base",
                                   "recorded_as_raw", "recreated_snapshot"])
def test_wrong_base_is_refused(cluster, chain_directory, fault):
    full, increment = chain_directory / "a.qcow2", chain_directory / "b.qcow2"
    if fault in ("other_volume", "replaced_ancestor"):
        create_snapshots(cluster, "w", "ab")
        cluster.run("snapshot", "export", "w@b" if fault == "other_volume" else "w@a",
                    chain_directory / "w.qcow2")
        (chain_directory / "w.qcow2").replace(increment if fault == "other_volume" else full)
    elif fault == "older_image":
        shutil.copy2(full, increment)
    elif fault.startswith("written"):
        image, offset = (full, 0) if fault == "written_ancestor" else (increment, MIB)
        run_program("qemu-io", "-c", f"write {offset} 512", image)
    elif fault == "unchained_base":
        cluster.run("snapshot", "export", "v@b", increment, "--since", "a", "--force")
    elif fault == "recorded_as_raw":
        run_program("qemu-img", "rebase", "-u", "-b", full.name, "-F", "raw", increment)
    else:
        for name in "bc":
            cluster.run("snapshot", "delete", f"v@{name}")
        for name in "bc":
            cluster.run("snapshot", "create", f"v@{name}")
    assert "differs from snapshot v@b" in cluster.run_failing(
        *format_increment_command(chain_directory, "c", "b"))
    assert sorted(chain_directory.iterdir()) == [full, increment]


def test_unchanged_chain_is_not_read_from_the_cluster(cluster, chain_directory):
    """A comparison would find the damage that this test hides from the backup record."""
    full = chain_directory / "a.qcow2"
    status = full.stat()
    with open(full, "r+b") as file:
        file.seek(-BLOCK_SIZE, os.SEEK_END)
        file.write(os.urandom(BLOCK_SIZE))
    os.utime(full, ns=(status.st_atime_ns, status.st_mtime_ns))
    cluster.run(*format_increment_command(chain_directory, "c", "b"))
    os.utime(full)
    assert "differs" in cluster.run_failing(*format_increment_command(chain_directory, "c", "b"),
                                            "--force")


@pytest.mark.parametrize("size_bytes", [SIZE_BYTES, 1 << 40], ids=["dense", "sparse"])
def test_copied_chain_is_compared_and_continued(cluster, work_directory, size_bytes):
    create_snapshots(cluster, "v", "abc", size_bytes)
    cluster.run("snapshot", "export", "v@a", work_directory / "a.qcow2")
    cluster.run(*format_increment_command(work_directory, "b", "a"))
    os.utime(work_directory / "a.qcow2")
    cluster.run(*format_increment_command(work_directory, "c", "b"))
    run_program("qemu-io", "-c", "write 0 512", work_directory / "a.qcow2")
    assert "differs" in cluster.run_failing(*format_increment_command(work_directory, "c", "b"),
                                            "--force")


def test_link_to_the_latest_image_is_recorded_as_its_target(cluster, chain_directory):
    link = chain_directory / "latest"
    link.symlink_to("b.qcow2")
    cluster.run(*format_increment_command(chain_directory, "c", "b", "latest"))
    link.unlink()
    link.symlink_to("c.qcow2")
    assert_restores(cluster, link, "v@c")


def test_linked_directory_is_recorded_as_its_target(cluster, chain_directory, work_directory):
    link, next_directory = work_directory / "latest", work_directory / "next"
    next_directory.mkdir()
    link.symlink_to(chain_directory.name)
    cluster.run(*format_increment_command(next_directory, "c", "b", "../latest/b.qcow2"))
    link.unlink()
    assert_restores(cluster, next_directory / "c.qcow2", "v@c")


@pytest.mark.parametrize("is_linked", [False, True], ids=["renamed", "linked"])
def test_no_other_snapshot_takes_the_name_of_a_base(cluster, chain_directory, work_directory,
                                                    is_linked):
    full = chain_directory / "a.qcow2"
    moved = full.rename(work_directory / "moved.qcow2")
    if is_linked:
        full.symlink_to(moved)
    assert "is the backing file of" in cluster.run_failing("snapshot", "export", "v@c", full,
                                                           "--force")
    cluster.run("snapshot", "export", "v@a", full, "--force")
    assert_restores(cluster, chain_directory / "b.qcow2", "v@b")


def test_force_replaces_no_image_that_an_increment_needs(cluster, chain_directory):
    full = chain_directory / "a.qcow2"
    assert "its own base" in cluster.run_failing("snapshot", "export", "v@c", full, "--force",
                                                 "--since", "b", "--backing", "b.qcow2")
    for arguments in (["snapshot", "export", "v@c"], ["volume", "export", "v"],
                      ["snapshot", "export", "--format", "raw", "v@a"]):
        assert "is the backing file of" in cluster.run_failing(*arguments, full, "--force")
    assert_restores(cluster, chain_directory / "b.qcow2", "v@b")

    full.write_bytes(b"damaged")
    cluster.run("snapshot", "export", "v@a", full, "--force")
    assert_restores(cluster, chain_directory / "b.qcow2", "v@b")


@pytest.mark.parametrize("is_unsafe", [True, False])
def test_import_after_removal_of_the_backing_file(cluster, chain_directory, is_unsafe):
    increment = chain_directory / "b.qcow2"
    run_program("qemu-img", "rebase", *(["-u"] if is_unsafe else []), "-b", "", increment)
    run_program("qemu-img", "amend", "-o", "lazy_refcounts=on", increment)
    if is_unsafe:
        assert "holds only the changes" in cluster.run_failing("volume", "import", "r", increment)
    else:
        cluster.run("volume", "import", "r", increment)
        assert_restores(cluster, cluster.get_nbd_uri("r"), "v@b")


def test_names_that_suggest_another_output_are_refused(cluster, work_directory):
    create_snapshots(cluster, "v", "a")
    directory = work_directory / "output"
    directory.mkdir()
    for arguments in (["snapshot", "export", "v@a", "-"], ["volume", "export", "v", "-"],
                      ["snapshot", "export", "v@a", "-", "--format", "raw"],
                      ["config", "backup", "-"], ["snapshot", "export", "v@a", "x.vhd"],
                      ["volume", "export", "v", "x.QED"]):
        assert cluster.run_process(*arguments, cwd=directory).returncode == 1, arguments
    assert not list(directory.iterdir())
