"""`volume export` must yield a state that the volume had, or fail."""
import subprocess

import pytest

from harness import (BLOCK_SIZE, COMMAND_TIMEOUT, IO_TIMEOUT, make_block, require_condition,
                     wait_until)
from nbd_read_proxy import NbdReadProxy
from packet_filter import list_hosts, start_partition

MIB = 1 << 20
VOLUME_SIZE = 48 * MIB
LAST_BLOCK = VOLUME_SIZE // BLOCK_SIZE - 1


class Export:
    """A `volume export` that has copied the first block, and waits for its read of the last one."""

    def __init__(self, cluster, path, *options, volume="v"):
        self.path = path
        socket_path = cluster.directory / "data/gateway-1/nbd.sock"
        self.proxy = NbdReadProxy(socket_path.with_name("proxy.sock"), socket_path)
        cluster.exit_stack.callback(self.proxy.close)
        cluster_file = cluster.directory / "proxy.toml"
        cluster_file.write_text(cluster.cluster_file.read_text().replace("gateway-1/nbd.sock",
                                                                         "gateway-1/proxy.sock"))
        self.held_read = self.proxy.hold_next_read(LAST_BLOCK)
        self.process = subprocess.Popen(
            [cluster.binary, "volume", "export", volume, path, "--gateway", "gateway-1",
             "--cluster", cluster_file, *options], stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT, text=True)
        cluster.exit_stack.callback(self.process.kill)
        self.held_read.wait_for_arrival()
        require_condition(wait_until(self.has_copied_first_block, IO_TIMEOUT, 0.02),
                          "no block was copied")

    def has_copied_first_block(self):
        (partial_path,) = self.path.parent.glob(f"{self.path.name}.partial-*/{self.path.name}")
        with open(partial_path, "rb") as file:
            return file.read(BLOCK_SIZE) == make_block("A")

    def continue_until_read(self, block):
        previous_read, self.held_read = self.held_read, self.proxy.hold_next_read(block)
        previous_read.release_request()
        self.held_read.wait_for_arrival()

    def continue_until_exit(self):
        """Returns the exit status and the output."""
        self.held_read.release_request()
        output = self.process.communicate(timeout=COMMAND_TIMEOUT)[0]
        return self.process.returncode, output


@pytest.fixture
def filled_volume_cluster(start_cluster):
    """Volume v is filled with "A"."""
    cluster = start_cluster(capacity="128M")
    cluster.run_command("volume", "create", "v", "--size", VOLUME_SIZE)
    client = cluster.connect_client("v")
    for offset in range(0, VOLUME_SIZE, MIB):
        client.write_data(b"A" * MIB, offset // BLOCK_SIZE)
    client.close_connection()
    return cluster


@pytest.mark.parametrize("does_writer_exit", [True, False],
                         ids=["writer_exits", "control_writer_stays"])
def test_export_detects_writer_during_copy(filled_volume_cluster, tmp_path, does_writer_exit):
    """A client that attaches, writes and detaches during the copy must not leave an image with
    its later write but without its earlier one."""
    cluster, path = filled_volume_cluster, tmp_path / "backup.raw"
    export = Export(cluster, path)
    writer = cluster.connect_client("v", "gateway-2")
    writer.write_data(make_block("B"), 0)
    writer.write_data(make_block("B"), LAST_BLOCK)
    if does_writer_exit:
        writer.close_connection()

    status, output = export.continue_until_exit()
    if status == 0:
        image = path.read_bytes()
        state = (chr(image[0]), chr(image[-1]))
        assert state in [("A", "A"), ("B", "A"), ("B", "B")], (
            f"the volume never had (first block, last block)={state}: output={output!r}")


def test_forced_export_of_written_volume_keeps_the_previous_image(filled_volume_cluster, tmp_path):
    cluster, path = filled_volume_cluster, tmp_path / "backup.raw"
    path.write_bytes(b"previous")
    writer = cluster.connect_client("v", "gateway-2")
    writer.write_data(make_block("A"), 0)
    require_condition(
        wait_until(lambda: cluster.run_json("volume", "show", "v")["attached_gateways"], 30),
        "the volume is not reported as attached")
    export = Export(cluster, path, "--force")
    writer.write_data(make_block("B"), 0)
    writer.write_data(make_block("B"), LAST_BLOCK)

    status, output = export.continue_until_exit()
    assert status == 1, f"output={output!r}"
    assert path.read_bytes() == b"previous"


def test_export_detects_writers_that_undo_their_writes(filled_volume_cluster, tmp_path):
    """The last block is "B" only while the first one is, but both passes read "A" and then "B"."""
    cluster, path = filled_volume_cluster, tmp_path / "backup.raw"

    def write_in_order(character, blocks):
        writer = cluster.connect_client("v", "gateway-2")
        for block in blocks:
            writer.write_data(make_block(character), block)
        writer.close_connection()

    export = Export(cluster, path)
    write_in_order("B", [0, LAST_BLOCK])
    export.continue_until_read(0)  # The comparison reads serially.
    write_in_order("A", [LAST_BLOCK, 0])
    export.continue_until_read(LAST_BLOCK)
    write_in_order("B", [0, LAST_BLOCK])

    status, output = export.continue_until_exit()
    assert status == 1 and not path.exists(), f"output={output!r}"
    assert "was written during the export" in output


def test_export_takes_a_flattening_for_no_write(filled_volume_cluster, tmp_path):
    cluster, path = filled_volume_cluster, tmp_path / "backup.raw"
    cluster.run_command("snapshot", "create", "v@s")
    cluster.run_command("volume", "clone", "v@s", "clone")
    export = Export(cluster, path, volume="clone")
    cluster.run_command("volume", "flatten", "clone")
    require_condition(
        wait_until(lambda: not cluster.run_json("volume", "show", "clone")["parent"], 60),
        "the flattening has not ended")

    status, output = export.continue_until_exit()
    assert status == 0, f"output={output!r}"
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
def test_export_keeps_existing_file(filled_volume_cluster, tmp_path, is_created_during_copy):
    """Of two exports to one path without --force, only one succeeds."""
    cluster, path = filled_volume_cluster, tmp_path / "backup.raw"
    cluster.run_command("volume", "create", "other", "--size", "1M")
    export = Export(cluster, path) if is_created_during_copy else None
    cluster.run_command("volume", "export", "other", path, "--gateway", "gateway-1")
    if export:
        export.continue_until_exit()
    else:
        cluster.try_command("volume", "export", "v", path, "--gateway", "gateway-1")
    assert path.stat().st_size == MIB, "the image of volume other was replaced without --force"
