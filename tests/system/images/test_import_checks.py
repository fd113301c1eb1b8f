"""Images that `volume import` must refuse (docs/cli.md, "Import and export")."""
import mmap
import os
import random
import signal
import struct
import subprocess

import pytest

from harness import CATENA_BINARY, COMMAND_TIMEOUT, require_condition, wait_until

MIB = 1 << 20
SECTOR_SIZE = 512
VHD_DIFFERENCING_TYPE = 4


def run_qemu_img(*arguments):
    subprocess.run(["qemu-img", *map(str, arguments)], check=True, timeout=COMMAND_TIMEOUT)


def try_import(cluster, image_path, *options):
    return cluster.try_command("volume", "import", "v", image_path, "--gateway", "gateway-1",
                               *options)


def export_content(cluster, directory):
    path = directory / "exported.raw"
    cluster.run_command("volume", "export", "v", path, "--gateway", "gateway-1")
    return path.read_bytes()


def count_different_bytes(left, right):
    return sum(left_byte != right_byte for left_byte, right_byte in zip(left, right))


@pytest.mark.parametrize("missing_byte_count", [0, 1000, 4096, 30000],
                         ids=["control_complete", "1000", "4096", "30000"])
def test_truncated_compressed_qcow2_is_refused(cluster, tmp_path, missing_byte_count):
    """QEMU reads zeroes beyond the end of the file, and zlib decodes them as valid symbols, so a
    truncation within the last compressed cluster yields wrong data without an error."""
    content = random.Random(1).randbytes(MIB).hex().encode()
    raw_path, image_path = tmp_path / "disk.raw", tmp_path / "disk.qcow2"
    raw_path.write_bytes(content)
    run_qemu_img("convert", "-c", "-O", "qcow2", raw_path, image_path)
    os.truncate(image_path, image_path.stat().st_size - missing_byte_count)

    is_imported = try_import(cluster, image_path)
    require_condition(is_imported or missing_byte_count, "the complete image was refused")
    if is_imported:
        wrong_byte_count = count_different_bytes(export_content(cluster, tmp_path), content)
        assert wrong_byte_count == 0, f"the import exited 0 with {wrong_byte_count} wrong bytes"


def set_vhd_checksum(structure, offset):
    structure[offset:offset + 4] = bytes(4)
    struct.pack_into(">I", structure, offset, ~sum(structure) & 0xFFFFFFFF)


def set_vhd_parent(child_path, parent_path):
    """Turns a dynamic VHD into a differencing VHD, as the VHD specification defines it."""
    image = bytearray(child_path.read_bytes())
    footer, header = image[:SECTOR_SIZE], image[SECTOR_SIZE:3 * SECTOR_SIZE]
    struct.pack_into(">I", footer, 60, VHD_DIFFERENCING_TYPE)
    set_vhd_checksum(footer, 64)
    header[40:56] = parent_path.read_bytes()[68:84]  # The unique id of the parent.
    header[64:576] = parent_path.name.encode("utf-16-be").ljust(512, b"\0")
    set_vhd_checksum(header, 36)
    image[:3 * SECTOR_SIZE], image[-SECTOR_SIZE:] = footer + header, footer
    child_path.write_bytes(image)


@pytest.mark.parametrize("image_format", ["vpc", "qcow2"], ids=["vhd", "control_qcow2"])
def test_image_with_parent_is_refused(cluster, tmp_path, image_format):
    """QEMU opens a differencing VHD as a dynamic one and reports no backing file, so all data of
    the parent is imported as zeroes."""
    parent_path, child_path = tmp_path / "parent.img", tmp_path / "child.img"
    (tmp_path / "parent.raw").write_bytes(b"P" * 8 * MIB)
    if image_format == "vpc":
        run_qemu_img("convert", "-O", "vpc", "-o", "force_size=on", tmp_path / "parent.raw",
                     parent_path)
        run_qemu_img("create", "-q", "-f", "vpc", "-o", "force_size=on", child_path, "8M")
    else:
        run_qemu_img("convert", "-O", "qcow2", tmp_path / "parent.raw", parent_path)
        run_qemu_img("create", "-q", "-f", "qcow2", "-F", "qcow2", "-b", parent_path, child_path)
    subprocess.run(["qemu-io", "-f", image_format, "-c", f"write -q -P {ord('C')} 0 2M",
                    child_path], check=True, timeout=COMMAND_TIMEOUT)
    if image_format == "vpc":
        set_vhd_parent(child_path, parent_path)

    if try_import(cluster, child_path, "--format", image_format):
        wrong_byte_count = count_different_bytes(export_content(cluster, tmp_path),
                                                 b"C" * 2 * MIB + b"P" * 6 * MIB)
        assert wrong_byte_count == 0, f"the import exited 0 with {wrong_byte_count} wrong bytes"


def start_slow_import(cluster, image_path):
    """Returns the process of an import into volume v that has copied the first block."""
    gateway_pid = cluster.get_node("gateway-1")["pid"]
    os.kill(gateway_pid, signal.SIGSTOP)  # Until the bandwidth limit is set.
    process = subprocess.Popen(
        ["env", "--default-signal",  # A background job inherits an ignored SIGINT.
         CATENA_BINARY, "volume", "import", "v", image_path, "--gateway", "gateway-1", "--cluster",
         cluster.directory / "cluster.toml"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
        text=True)
    cluster.exit_stack.callback(process.kill)
    require_condition(wait_until(lambda: cluster.run_json("volume", "list"), 10), "no volume")
    cluster.run_command("volume", "update", cluster.run_json("volume", "list")[0]["name"],
                        "--bandwidth-limit", "8M", "--burst-seconds", 1)
    os.kill(gateway_pid, signal.SIGCONT)
    require_condition(
        wait_until(lambda: cluster.run_json("volume", "list")[0]["used_bytes"] > MIB, 10),
        "the import copied no data")
    return process


@pytest.mark.parametrize("method", ["write_and_rename", "write_and_restore_mtime", "mmap",
                                    "control_write"])
def test_file_modified_during_import_is_refused(start_cluster, tmp_path, method):
    """None of these changes shows in the modification time of the path."""
    cluster, path = start_cluster(capacity="128M"), tmp_path / "disk.raw"
    path.write_bytes(b"A" * 48 * MIB)
    with open(path, "r+b", buffering=0) as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] = mapping[-1] = ord("A")
        status = path.stat()
        process = start_slow_import(cluster, path)
        if method == "mmap":
            mapping[0] = mapping[-1] = ord("B")
        else:
            for offset in (0, status.st_size - 1):
                os.pwrite(file.fileno(), b"B", offset)
        if method == "write_and_rename":
            path.rename(tmp_path / "done.raw")
        if method == "write_and_restore_mtime":
            os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        require_condition(process.poll() is None, "the import ended before the writes")
        output = process.communicate(timeout=COMMAND_TIMEOUT)[0]
    assert process.returncode == 1, f"the import accepted a changing image: output={output!r}"


@pytest.mark.loop_device
@pytest.mark.parametrize("is_written", [True, False], ids=["written", "control_unmounted"])
def test_device_modified_during_import_is_refused(start_cluster, tmp_path, is_written):
    """Writes of a mounted file system do not change the modification time of its device node."""
    cluster, path = start_cluster(capacity="128M"), tmp_path / "device.img"
    path.write_bytes(b"A" * 48 * MIB)
    subprocess.run(["/sbin/mkfs.ext4", "-qF", "-E", "nodiscard", path], check=True)
    device = subprocess.check_output(["losetup", "--find", "--show", path], text=True).strip()
    cluster.exit_stack.callback(subprocess.run, ["losetup", "--detach", device])
    (tmp_path / "mount").mkdir()

    process = start_slow_import(cluster, device)
    if is_written:
        subprocess.run(["unshare", "-m", "sh", "-ec",
                        'mount "$0" "$1"; head -c 30M /dev/urandom > "$1/file"; umount "$1"',
                        device, tmp_path / "mount"], check=True, timeout=COMMAND_TIMEOUT)
    require_condition(process.poll() is None, "the import ended before the writes")
    output = process.communicate(timeout=COMMAND_TIMEOUT)[0]
    require_condition(is_written or process.returncode == 0, f"the import failed: {output!r}")
    if process.returncode == 0:
        is_content_correct = export_content(cluster, tmp_path) == path.read_bytes()
        assert is_content_correct, f"the volume differs from the device: output={output!r}"


@pytest.mark.parametrize("paused_nodes", [["storage-1", "storage-2"], []],
                         ids=["servers_paused", "control_gateway_down"])
def test_failed_import_deletes_incomplete_volume(cluster, tmp_path, paused_nodes):
    """A creation can fail after the volume's record is committed."""
    path = tmp_path / "disk.raw"
    path.write_bytes(b"A" * MIB)
    if not paused_nodes:
        cluster.kill("gateway-1")
    pids = [cluster.get_node(node)["pid"] for node in paused_nodes]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    require_condition(not try_import(cluster, path), "the import succeeded")
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    assert [volume["name"] for volume in cluster.run_json("volume", "list")] == []


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP])
def test_terminated_import_deletes_incomplete_volume(start_cluster, tmp_path, signal_number):
    cluster, path = start_cluster(capacity="128M"), tmp_path / "disk.raw"
    path.write_bytes(b"A" * 48 * MIB)
    process = start_slow_import(cluster, path)
    process.send_signal(signal_number)
    assert process.wait(COMMAND_TIMEOUT) == 1
    assert cluster.run_json("volume", "list") == []


def test_fixed_vhd_is_not_imported_as_raw(cluster, tmp_path):
    raw_path, image_path = tmp_path / "disk.raw", tmp_path / "disk.vhd"
    raw_path.write_bytes(b"A" * MIB)
    run_qemu_img("convert", "-O", "vpc", "-o", "subformat=fixed,force_size=on", raw_path,
                 image_path)
    assert not try_import(cluster, image_path)
    assert try_import(cluster, image_path, "--format", "vpc")
    assert export_content(cluster, tmp_path) == raw_path.read_bytes()


@pytest.mark.parametrize("arguments", [
    "qcow", "qcow -c", "qcow2", "qcow2 -c", "qcow2 -c -o compat=0.10",
    "qcow2 -c -o compression_type=zstd", "qcow2 -c -o compression_type=zstd,cluster_size=2M",
    "qcow2 -c -o extended_l2=on", "qcow2 -c -o cluster_size=512", "qcow2 -c -o cluster_size=2M",
    "qed", "parallels", "vdi", "vdi -o static=on", "vhdx -o block_size=1M",
    "vhdx -o block_size=1M,subformat=fixed", "vmdk", "vmdk -o subformat=streamOptimized",
    "vpc -o force_size=on", "vpc -o force_size=on,subformat=fixed"])
def test_truncated_image_is_refused_or_has_its_content(cluster, tmp_path, arguments):
    image_format = arguments.split()[0]
    content = random.Random(1).randbytes(MIB).hex().encode()
    raw_path, image_path = tmp_path / "disk.raw", tmp_path / "image"
    raw_path.write_bytes(content)
    # qemu-img exits with 1 after it has written a compressed qcow.
    subprocess.run(["qemu-img", "convert", "-O", *arguments.split(), raw_path, image_path])
    size = image_path.stat().st_size
    for missing_byte_count in (0, 1, 100, 511, 512, 513, 1000, 4096, 30000, 70000, size // 2):
        os.truncate(image_path, size - missing_byte_count)
        is_imported = try_import(cluster, image_path, "--format", image_format)
        assert is_imported or missing_byte_count
        if is_imported:
            is_content_correct = export_content(cluster, tmp_path) == content
            assert is_content_correct, f"missing_byte_count={missing_byte_count}"
            cluster.run_command("volume", "delete", "v", "--force")
            (tmp_path / "exported.raw").unlink()


def test_intact_image_is_imported_despite_a_warning_of_qemu_img(cluster, tmp_path):
    """A program without bitmap support clears the autoclear features of a qcow2 image."""
    autoclear_features_offset = 88
    content = random.Random(1).randbytes(MIB)
    raw_path, image_path = tmp_path / "disk.raw", tmp_path / "disk.qcow2"
    raw_path.write_bytes(content)
    run_qemu_img("convert", "-O", "qcow2", raw_path, image_path)
    run_qemu_img("bitmap", "--add", image_path, "backup")
    with open(image_path, "r+b") as image:
        image.seek(autoclear_features_offset)
        image.write(bytes(8))

    assert try_import(cluster, image_path)
    assert export_content(cluster, tmp_path) == content


def test_file_name_is_not_taken_for_a_warning(cluster, tmp_path):
    image_path = tmp_path / "qemu-img: warning: disk.raw"
    image_path.write_bytes(b"a" * MIB)
    assert try_import(cluster, image_path)
