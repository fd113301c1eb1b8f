"""`catena volume import`, `export` and `qemu-args`."""

import filecmp
import os
import shlex
from xml.etree import ElementTree

from cluster import MIB, run_program, wait_until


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
        assert handle.pread(handle.get_size(), 0) == data.ljust(8192, b"\0")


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


def test_qemu_writes_through_the_printed_arguments(make_cluster):
    cluster = make_cluster(name="a,b <it's>")
    cluster.create_volume("data")
    arguments = shlex.split(cluster.run("volume", "qemu-args", "data").stdout.replace("\\\n", ""))
    assert arguments == cluster.run_json("volume", "qemu-args", "data")
    write_block_with_qemu(arguments, 7)
    with cluster.connect("data") as handle:
        assert handle.pread(4096, 0) == b"\7" * 4096

    xml = cluster.run("volume", "qemu-args", "data", "--libvirt").stdout
    disk, commandline = ElementTree.fromstring(f"<domain>{xml}</domain>")
    assert disk.find("source/host").get("socket") == cluster.get_node("gateway-1")["nbd_socket"]
    assert int(disk.find("source/reconnect").get("delay")) >= 120
    assert [argument.get("value") for argument in commandline][:3] == arguments[:3]
    check_libvirt_schema(ElementTree.tostring(commandline, encoding="unicode"))
    disk.find("source").remove(disk.find("source/reconnect"))  # Debian 12's libvirt predates it.
    check_libvirt_schema(f"<devices>{ElementTree.tostring(disk, encoding='unicode')}</devices>")
