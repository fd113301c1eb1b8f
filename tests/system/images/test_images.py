"""`catena volume import`, `export` and `qemu-args`."""

import filecmp
import os
import shlex
import subprocess
from xml.etree import ElementTree

import pytest

from cluster import CATENA, MIB, run_program, wait_until

pytestmark = pytest.mark.host_environment


def write_sparse_image(path, size=256 * MIB):
    with open(path, "wb") as image:
        for offset in (0, size // 2 + 512, size - MIB):
            image.seek(offset)
            image.write(os.urandom(MIB))
    return path


def write_block_with_qemu(arguments, byte):
    """Starts a paused machine with `arguments`, and fills the first block of its disk."""
    disk = "/machine/peripheral-anon/device[0]/virtio-backend"
    run_program("qemu-system-x86_64", "-nodefaults", "-display", "none", "-S", "-monitor", "stdio",
                *arguments, input=f'qemu-io -d {disk} "write -P {byte} 0 4k"\nquit\n')


@pytest.mark.smoke
def test_sparse_raw_image_round_trips_and_stays_thin(cluster, work_directory):
    source = write_sparse_image(work_directory / "it's a: disk.img")
    exported = work_directory / "exported.img"
    result = cluster.run("volume", "import", "data", source, "--progress")
    assert "[##############################] 100% of 256 MiB" in result.stderr

    assert cluster.run("volume", "export", "data", exported).stderr == ""
    assert filecmp.cmp(source, exported, shallow=False)
    assert exported.stat().st_blocks * 512 < 4 * MIB


def test_qcow2_image_round_trips_into_a_larger_volume(cluster, work_directory):
    raw = write_sparse_image(work_directory / "disk.img")
    source, exported = work_directory / "disk.qcow2", work_directory / "exported.qcow2"
    run_program("qemu-img", "convert", "-O", "qcow2", raw, source)
    cluster.run("volume", "import", "data", source, "--size", "1G")
    cluster.run("volume", "export", "data", exported)

    assert cluster.run_json("volume", "show", "data")["size_bytes"] == 1024 * MIB
    run_program("qemu-img", "compare", "-f", "raw", "-F", "qcow2", raw, exported)


def test_image_of_any_length_is_padded_with_zeroes(cluster, work_directory):
    data = os.urandom(5000)
    (work_directory / "disk.img").write_bytes(data)
    cluster.run("volume", "import", "data", work_directory / "disk.img")
    with cluster.connect("data") as handle:
        assert handle.pread(handle.get_size(), 0) == data.ljust(5120, b"\0")


def test_failed_import_leaves_no_volume(cluster, work_directory):
    base = write_sparse_image(work_directory / "base.img")
    overlay, large = work_directory / "overlay.img", work_directory / "large.img"
    run_program("qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", base, overlay)
    large.write_bytes(os.urandom(96 * MIB))
    for arguments, expected in [
        ([work_directory / "missing.img"], "missing.img"),
        ([overlay], "--format qcow2"),
        ([overlay, "--format", "qcow2"], "refers to other files"),
        ([base, "--size", "1M"], "--size 1M"),
        ([large], "No space left"),
    ]:
        assert expected in cluster.run_failing("volume", "import", "data", *arguments)
        assert cluster.run_json("volume", "list") == []


@pytest.mark.parametrize("image_format, options", [
    ("qcow2", []), ("qcow2", ["-c"]), ("vmdk", []), ("vmdk", ["-o", "subformat=streamOptimized"]),
    ("vdi", []), ("vhdx", ["-o", "block_size=1M"]), ("vpc", ["-o", "force_size=on"])])
def test_truncated_image_is_refused(cluster, work_directory, image_format, options):
    raw, image = work_directory / "disk.img", work_directory / "image"
    with open(raw, "wb") as file:
        file.write(os.urandom(MIB).hex().encode())
        file.seek(1022 * MIB)  # Its entry is at the end of a qcow2 L2 table.
        file.write(os.urandom(MIB).hex().encode())
    run_program("qemu-img", "convert", "-O", image_format, *options, raw, image)
    cluster.run("volume", "import", "whole", image, "--format", image_format)
    with cluster.connect("whole") as handle, open(raw, "rb") as file:
        for offset in (0, 1022 * MIB):
            assert handle.pread(2 * MIB, offset) == os.pread(file.fileno(), 2 * MIB, offset)

    size = image.stat().st_size
    sizes = {size - 100_000, size * 3 // 4, size // 2, size // 4, 1024}
    if image_format == "qcow2":
        content = image.read_bytes()
        l1_offset = int.from_bytes(content[40:48], "big")
        sizes.add(int.from_bytes(content[l1_offset + 10:l1_offset + 16], "big") + 512)
    for truncated_size in sorted(sizes, reverse=True):
        os.truncate(image, truncated_size)
        cluster.run_failing("volume", "import", "cut", image, "--format", image_format)
    assert [volume["name"] for volume in cluster.run_json("volume", "list")] == ["whole"]


def test_compressed_or_archived_image_is_refused(cluster, work_directory):
    write_sparse_image(work_directory / "disk.img", 4 * MIB)
    run_program("sh", "-ec", "gzip -k disk.img; xz -0k disk.img; tar -cf vm.ova disk.img; "
                "cp disk.img.gz download", cwd=work_directory)
    for name, options in [("disk.img.gz", []), ("disk.img.xz", []), ("vm.ova", []),
                          ("download", []), ("disk.img.xz", ["--format", "raw"])]:
        assert "compressed file or an archive" in cluster.run_failing(
            "volume", "import", "data", work_directory / name, *options)
    assert cluster.run_json("volume", "list") == []
    cluster.run("volume", "import", "data", work_directory / "download", "--format", "raw")
    assert "compressed" in cluster.run_failing("volume", "export", "data", work_directory / "a.gz")


def test_killed_import_leaves_its_name_free_and_can_be_repeated(cluster, work_directory):
    source, exported = write_sparse_image(work_directory / "disk.img"), work_directory / "copy.img"
    cluster.pause("gateway-1")
    with subprocess.Popen([CATENA, "volume", "import", "data", source],
                          env=cluster.environment) as process:
        wait_until(lambda: cluster.run_json("volume", "list"), "the import has created a volume")
        process.kill()
    cluster.kill()  # As in a power loss.
    cluster.up()

    (volume,) = cluster.run_json("volume", "list")
    assert volume["name"].startswith("data+incomplete-") and volume["health"] == "incomplete"
    assert "does not exist" in cluster.run_failing("volume", "show", "data")
    cluster.run("volume", "import", "data", source)
    assert [volume["name"] for volume in cluster.run_json("volume", "list")] == ["data"]
    cluster.run("volume", "export", "data", exported)
    assert filecmp.cmp(source, exported, shallow=False)


def test_export_writes_through_a_symbolic_link(cluster, work_directory):
    source = write_sparse_image(work_directory / "disk.img")
    link, target = work_directory / "latest.img", work_directory / "backup.img"
    link.symlink_to(target.name)
    cluster.run("volume", "import", "data", source)
    for options in ([], ["--force"]):
        cluster.run("volume", "export", "data", link, *options)
        assert link.is_symlink() and filecmp.cmp(source, target, shallow=False)
        target.write_bytes(b"old")


def test_exported_vmdk_names_itself_in_its_descriptor(cluster, work_directory):
    cluster.create_volume("data", "1M")
    cluster.run("volume", "export", "data", work_directory / "disk.vmdk")
    assert b'SPARSE "disk.vmdk"' in (work_directory / "disk.vmdk").read_bytes()
    assert list(work_directory.glob("*partial*")) == []


def test_import_and_export_overwrite_nothing(cluster, work_directory):
    source = write_sparse_image(work_directory / "disk.img")
    other = work_directory / "other.img"
    other.write_bytes(b"other" * 1024)
    cluster.run("volume", "import", "data", source)

    assert "data" in cluster.run_failing("volume", "import", "data", other)
    assert "--force" in cluster.run_failing("volume", "export", "data", other)
    assert other.read_bytes() == b"other" * 1024
    cluster.run("volume", "export", "data", other, "--force")
    assert filecmp.cmp(source, other, shallow=False)


def test_export_of_an_attached_volume_needs_force(cluster, work_directory):
    cluster.create_volume("data", "1M")
    data, image = os.urandom(MIB), work_directory / "disk.img"
    with cluster.connect("data") as handle:
        handle.pwrite(data, 0)
        wait_until(lambda: cluster.run_json("volume", "show", "data")["attached_gateways"],
                   "the volume is reported as attached")
        assert "through gateway-1" in cluster.run_failing("volume", "export", "data", image)
        cluster.run("volume", "export", "data", image, "--force")
        handle.pwrite(data, 0)  # The export has not fenced this writer.
    assert image.read_bytes() == data


def check_libvirt_schema(element):
    run_program("xmllint", "--noout", "--relaxng", "/usr/share/libvirt/schemas/domain.rng", "-",
                input="<domain type='qemu'><name>vm</name><memory>65536</memory>"
                      f"<os><type>hvm</type></os>{element}</domain>")


@pytest.mark.smoke
def test_qemu_writes_through_the_printed_arguments(make_cluster):
    cluster = make_cluster(name="a,b <it's>")
    cluster.create_volume("data")
    arguments = shlex.split(cluster.run("volume", "qemu-args", "data").stdout.replace("\\\n", ""))
    assert arguments == cluster.run_json("volume", "qemu-args", "data")
    write_block_with_qemu(arguments, 7)
    with cluster.connect("data") as handle:
        assert handle.pread(4096, 0) == b"\7" * 4096

    xml = cluster.run("volume", "qemu-args", "data", "--libvirt", "--libvirt-version=9.2").stdout
    disk, commandline = ElementTree.fromstring(f"<domain>{xml}</domain>")
    assert disk.find("source/host").get("socket") == cluster.get_node("gateway-1")["nbd_socket"]
    assert int(disk.find("source/reconnect").get("delay")) >= 120
    assert [argument.get("value") for argument in commandline][:3] == arguments[:3]
    check_libvirt_schema(ElementTree.tostring(commandline, encoding="unicode"))
    disk.find("source").remove(disk.find("source/reconnect"))  # Debian 12's libvirt predates it.
    check_libvirt_schema(f"<devices>{ElementTree.tostring(disk, encoding='unicode')}</devices>")
