"""`volume export` must yield a state that the volume had, or fail."""
import contextlib
import os
import pathlib
import re
import signal
import subprocess

import pytest

from harness import (BLOCK_SIZE, COMMAND_TIMEOUT, IO_TIMEOUT, make_block, require_condition,
                     wait_until)
from packet_filter import list_hosts, start_partition

MIB = 1 << 20
VOLUME_SIZE = 48 * MIB
LAST_BLOCK = VOLUME_SIZE // BLOCK_SIZE - 1


def start_export(cluster, path, *options, volume="v"):
    """Returns the export's process once it has copied the first block of `volume`."""
    process = subprocess.Popen(
        [cluster.binary, "volume", "export", volume, path, "--gateway", "gateway-1", "--cluster",
         cluster.directory / "cluster.toml", *options], stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT, text=True)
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


def test_forced_export_of_written_volume_keeps_the_previous_image(slow_volume_cluster, tmp_path):
    cluster, path = slow_volume_cluster, tmp_path / "backup.raw"
    path.write_bytes(b"previous")
    writer = cluster.connect_client("v", "gateway-2")
    writer.write_data(make_block("A"), 0)
    require_condition(
        wait_until(lambda: cluster.run_json("volume", "show", "v")["attached_gateways"], 30),
        "the volume is not reported as attached")
    process = start_export(cluster, path, "--force")
    with pause_qemu_img(process, "convert", "wchar", 0):
        writer.write_data(make_block("B"), 0)
        writer.write_data(make_block("B"), LAST_BLOCK)

    output = process.communicate(timeout=COMMAND_TIMEOUT)[0]
    assert process.returncode == 1, f"output={output!r}"
    assert path.read_bytes() == b"previous"


@contextlib.contextmanager
def pause_qemu_img(process, subcommand, counter_name, min_bytes):
    """Pauses the child of `process` once `counter_name` of its file I/O has reached `min_bytes`."""
    def find_child():
        with contextlib.suppress(OSError):
            children_path = pathlib.Path(f"/proc/{process.pid}/task/{process.pid}/children")
            for pid in children_path.read_text().split():
                directory = pathlib.Path("/proc", pid)
                match = re.search(rf"{counter_name}: (\d+)", (directory / "io").read_text())
                if subcommand in (directory / "cmdline").read_text() and int(match[1]) >= min_bytes:
                    return int(pid)
        return None

    require_condition(wait_until(find_child, IO_TIMEOUT, 0.01), f"no qemu-img {subcommand}")
    pid = find_child()
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def test_export_detects_writers_that_undo_their_writes(slow_volume_cluster, tmp_path):
    """The last block is "B" only while the early one is, but both passes read "A" and then "B"."""
    cluster, path = slow_volume_cluster, tmp_path / "backup.raw"
    early_block = 16 * MIB // BLOCK_SIZE

    def write_in_order(character, blocks):
        writer = cluster.connect_client("v", "gateway-2")
        for block in blocks:
            writer.write_data(make_block(character), block)
        writer.close_connection()

    process = start_export(cluster, path)
    with pause_qemu_img(process, "convert", "wchar", 17 * MIB):
        write_in_order("B", [early_block, LAST_BLOCK])
    with pause_qemu_img(process, "compare", "rchar", 0):
        write_in_order("A", [LAST_BLOCK, early_block])
    with pause_qemu_img(process, "compare", "rchar", 20 * MIB):
        write_in_order("B", [early_block, LAST_BLOCK])

    output = process.communicate(timeout=COMMAND_TIMEOUT)[0]
    assert process.returncode == 1 and not path.exists(), f"output={output!r}"
    assert "was written during the export" in output


def test_export_takes_a_flattening_for_no_write(slow_volume_cluster, tmp_path):
    cluster, path = slow_volume_cluster, tmp_path / "backup.raw"
    cluster.run_command("snapshot", "create", "v@s")
    cluster.run_command("volume", "clone", "v@s", "clone", "--bandwidth-limit", "6M",
                        "--burst-seconds", 1)
    process = start_export(cluster, path, volume="clone")
    with pause_qemu_img(process, "convert", "wchar", 0):
        cluster.run_command("volume", "flatten", "clone")
        require_condition(
            wait_until(lambda: not cluster.run_json("volume", "show", "clone")["parent"], 60),
            "the flattening has not ended")
    cluster.run_command("volume", "update", "clone", "--bandwidth-limit", 0)

    output = process.communicate(timeout=COMMAND_TIMEOUT)[0]
    assert process.returncode == 0, f"output={output!r}"
    assert path.read_bytes() == b"A" * VOLUME_SIZE


@pytest.mark.parametrize("position", range(3))
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_export_succeeds_with_a_failed_member(cluster, tmp_path, fault, position):
    cluster.run_command("volume", "create", "v", "--size", BLOCK_SIZE)
    client = cluster.connect_client("v")
    client.write_data(make_block("A"), 0)
    client.close_connection()
    getattr(cluster, fault)(cluster.run_json("volume", "show", "v")["chain"][position]["server"])
    cluster.run_command("volume", "export", "v", tmp_path / "backup.raw")
    assert (tmp_path / "backup.raw").read_bytes() == make_block("A")


def test_export_keeps_members_that_only_the_leader_cannot_hear(start_cluster, tmp_path):
    cluster = start_cluster(server_count=6)
    cluster.run_command("volume", "create", "v", "--size", BLOCK_SIZE)
    chain = cluster.get_chain("v")
    start_partition(list_hosts(cluster, "config"), list_hosts(cluster, *chain[1:]))
    require_condition(wait_until(lambda: cluster.run_json("status")["servers"]["up"] == 4, 30),
                      "the leader still hears the members")
    cluster.run_command("volume", "export", "v", tmp_path / "backup.raw")
    assert cluster.get_chain("v") == chain


@pytest.mark.open_bug
def test_export_while_the_leader_hears_no_member(start_cluster, tmp_path):
    cluster = start_cluster(server_count=6)
    cluster.run_command("volume", "create", "v", "--size", BLOCK_SIZE)
    start_partition(list_hosts(cluster, "config"), list_hosts(cluster, *cluster.get_chain("v")))
    require_condition(wait_until(lambda: cluster.run_json("status")["servers"]["up"] == 3, 30),
                      "the leader still hears the members")
    is_exported = cluster.try_command("volume", "export", "v", tmp_path / "backup.raw")
    cluster.run_command("volume", "export", "v", tmp_path / "backup.raw", "--force")
    assert is_exported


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
