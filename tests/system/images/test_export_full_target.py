"""`volume export` to a file system that becomes full."""
import contextlib
import os
import subprocess
from pathlib import Path

import pytest

from harness import BLOCK_SIZE, COMMAND_TIMEOUT, IO_TIMEOUT, require_condition, wait_until

MIB = 1 << 20
DATA_SIZE = 2 * MIB
VOLUME_SIZE = 32 * MIB


@pytest.fixture
def btrfs_directory(tmp_path):
    """A btrfs file system of 200 MiB, mounted in a private mount namespace."""
    image_path, mount_point = tmp_path / "btrfs.img", tmp_path / "backup"
    mount_point.mkdir()
    with open(image_path, "wb") as image:
        image.truncate(200 * MIB)
    subprocess.run(["mkfs.btrfs", "-q", image_path], check=True, capture_output=True)
    with subprocess.Popen(["unshare", "-m", "sh", "-ec", 'mount -o loop "$0" "$1"; echo; cat',
                           image_path, mount_point],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as namespace:
        require_condition(namespace.stdout.readline(), f"cannot mount {image_path}")
        yield Path(f"/proc/{namespace.pid}/root{mount_point}")
    image_path.unlink()


def fill_file_system(directory):
    """Appends to a file until ENOSPC, as a concurrent backup of another volume would."""
    with open(directory / "other-backup", "ab", buffering=0) as file:
        for chunk_size in (MIB, BLOCK_SIZE):
            with contextlib.suppress(OSError):
                while True:
                    file.write(bytes(chunk_size))
            os.fsync(file.fileno())


@pytest.mark.loop_device
@pytest.mark.parametrize("is_filled", [True, False], ids=["full", "control_not_full"])
def test_export_to_full_file_system_fails_or_is_correct(start_cluster, btrfs_directory, tmp_path,
                                                        is_filled):
    """qemu-img writes the qcow2 L2 tables when it closes the image. If that fails, it prints an
    error but exits 0."""
    cluster = start_cluster()
    # The guest has written zeroes to the end of its disk, so the export ends with reads only.
    content = os.urandom(DATA_SIZE).ljust(VOLUME_SIZE, b"\0")
    cluster.run_command("volume", "create", "v", "--size", VOLUME_SIZE)
    client = cluster.connect_client("v")
    for offset in range(0, VOLUME_SIZE, MIB):
        client.write_data(content[offset:offset + MIB], offset // BLOCK_SIZE)
    client.close_connection()
    path = btrfs_directory / "v.qcow2"
    cluster.run_command("volume", "export", "v", path, "--gateway", "gateway-1")
    cluster.run_command("volume", "update", "v", "--bandwidth-limit", "4M", "--burst-seconds", 1)

    with subprocess.Popen([cluster.binary, "volume", "export", "v", path, "--force", "--gateway",
                           "gateway-1", "--cluster", cluster.directory / "cluster.toml"],
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        require_condition(wait_until(
            lambda: any(file.stat().st_size > DATA_SIZE + 4 * 65536
                        for file in btrfs_directory.glob("*.partial-*/*")), IO_TIMEOUT, 0.05),
            "the export wrote no data")
        if is_filled:
            fill_file_system(btrfs_directory)
        require_condition(process.poll() is None, "the export ended too early")
        output = process.communicate(timeout=COMMAND_TIMEOUT)[0]

    # FILE is now either the previous backup or the new one, and both have the same content.
    raw_path = tmp_path / "backup.raw"
    subprocess.run(["qemu-img", "convert", "-f", "qcow2", path, raw_path], check=True)
    image = raw_path.read_bytes()
    is_content_correct = image == content
    assert is_content_correct, (
        f"the backup has wrong content: exit_status={process.returncode} output={output!r} "
        f"is_all_zero={not any(image)} "
        f"is_importable={cluster.try_command('volume', 'import', 'restored', path)}")
