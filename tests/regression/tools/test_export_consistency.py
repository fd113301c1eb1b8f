"""`volume export` without --force must yield a state that the volume had, or fail."""
import subprocess

import pytest

from harness import (BLOCK_SIZE, COMMAND_TIMEOUT, IO_TIMEOUT, make_block, require_condition,
                     wait_until)

MIB = 1 << 20
VOLUME_SIZE = 48 * MIB
LAST_BLOCK = VOLUME_SIZE // BLOCK_SIZE - 1


def start_export(cluster, path):
    """Returns the export's process once it has copied the first block of volume v."""
    process = subprocess.Popen(
        [cluster.binary, "volume", "export", "v", path, "--gateway", "gateway-1", "--cluster",
         cluster.directory / "cluster.toml"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
        text=True)
    cluster.exit_stack.callback(process.kill)

    def has_copied_first_block():
        for partial_path in path.parent.glob(f"{path.name}.partial-*/{path.name}"):
            with open(partial_path, "rb") as file:
                return file.read(BLOCK_SIZE) == make_block("A")
        return False

    require_condition(wait_until(has_copied_first_block, IO_TIMEOUT, 0.02), "no block was copied")
    return process


@pytest.fixture
def slow_volume_cluster(start_cluster):
    """Volume v is filled with "A". Its bandwidth limit makes an export last about 8 s."""
    cluster = start_cluster(capacity="128M")
    cluster.run_command("volume", "create", "v", "--size", VOLUME_SIZE)
    client = cluster.connect_client("v")
    for offset in range(0, VOLUME_SIZE, MIB):
        client.write_data(b"A" * MIB, offset // BLOCK_SIZE)
    client.close_connection()
    cluster.run_command("volume", "update", "v", "--bandwidth-limit", "6M", "--burst-seconds", 1)
    return cluster


@pytest.mark.parametrize("does_writer_exit", [True, False],
                         ids=["writer_exits", "control_writer_stays"])
def test_export_detects_writer_during_copy(slow_volume_cluster, tmp_path, does_writer_exit):
    """A client that attaches, writes and detaches during the copy must not leave an image with
    its later write but without its earlier one."""
    cluster, path = slow_volume_cluster, tmp_path / "backup.raw"
    process = start_export(cluster, path)
    writer = cluster.connect_client("v", "gateway-2")
    writer.write_data(make_block("B"), 0)
    writer.write_data(make_block("B"), LAST_BLOCK)
    if does_writer_exit:
        writer.close_connection()
    require_condition(process.poll() is None, "the export ended before the writes")

    output = process.communicate(timeout=COMMAND_TIMEOUT)[0]
    if process.returncode == 0:
        image = path.read_bytes()
        state = (chr(image[0]), chr(image[-1]))
        assert state in [("A", "A"), ("B", "A"), ("B", "B")], (
            f"the volume never had (first block, last block)={state}: output={output!r}")


@pytest.mark.parametrize("is_created_during_copy", [True, False],
                         ids=["during_copy", "control_before_copy"])
def test_export_keeps_existing_file(slow_volume_cluster, tmp_path, is_created_during_copy):
    """Of two exports to one path without --force, only one succeeds."""
    cluster, path = slow_volume_cluster, tmp_path / "backup.raw"
    cluster.run_command("volume", "create", "other", "--size", "1M")
    process = start_export(cluster, path) if is_created_during_copy else None
    cluster.run_command("volume", "export", "other", path, "--gateway", "gateway-1")
    if process:
        require_condition(process.poll() is None, "the first export ended before the second")
        process.communicate(timeout=COMMAND_TIMEOUT)
    else:
        cluster.try_command("volume", "export", "v", path, "--gateway", "gateway-1")
    assert path.stat().st_size == MIB, "the image of volume other was replaced without --force"
