"""The read-only flag and a resize apply to a gateway that cannot reach the config service."""
import pytest

from harness import BLOCK_SIZE, HELD_REQUEST_TIMEOUT, make_block, wait_until
from packet_filter import list_hosts, start_partition
from raw_nvme import SECTOR_SIZE, Controller

MIB = 1 << 20


def partition_from_config(cluster, gateway):
    start_partition(list_hosts(cluster, gateway), list_hosts(cluster, "config"))


@pytest.mark.parametrize("is_partitioned", [True, False], ids=["trigger", "control"])
def test_write_fails_after_read_only_update(cluster, is_partitioned):
    cluster.run_command("volume", "create", "v", "--size", "16M")
    machine = cluster.start_vm("v", "gateway-1")
    machine.write_block("O")
    if is_partitioned:
        partition_from_config(cluster, "gateway-1")
    if not cluster.try_command("volume", "update", "v", "--read-only"):
        return
    is_acknowledged = machine.try_write("X", HELD_REQUEST_TIMEOUT)
    character = chr(cluster.connect_client("v", "gateway-2").read_data(0)[0])
    assert (is_acknowledged, character) == (False, "O"), "the read-only volume was written"


@pytest.mark.parametrize("timeout", [0, 30], ids=["first_write", "repeated_write"])
def test_write_succeeds_after_read_write_update(cluster, timeout):
    cluster.run_command("volume", "create", "v", "--size", "16M")
    machine = cluster.start_vm("v", "gateway-1")
    machine.write_block("O")
    cluster.run_command("volume", "update", "v", "--read-only")
    cluster.connect_client("v").close_connection()  # Its lookup gives the gateway the flag.
    partition_from_config(cluster, "gateway-1")
    cluster.run_command("volume", "update", "v", "--read-write")
    assert wait_until(lambda: machine.try_write("X"), timeout)


@pytest.mark.parametrize("is_partitioned", [True, False], ids=["trigger", "control"])
def test_export_contains_whole_resized_volume(cluster, is_partitioned):
    cluster.run_command("volume", "create", "v", "--size", "16M")
    image_path = cluster.directory / "v.raw"
    export_arguments = ("volume", "export", "v", image_path, "--gateway", "gateway-2", "--force")
    cluster.run_command(*export_arguments)  # gateway-2 now caches the volume for 1 hour.
    if is_partitioned:
        partition_from_config(cluster, "gateway-2")
    cluster.run_command("volume", "resize", "v", "--size", "32M")
    client = cluster.connect_client("v", "gateway-1")
    client.write_data(make_block("N"), 24 * MIB // BLOCK_SIZE)
    client.close_connection()
    if cluster.try_command(*export_arguments):
        assert image_path.stat().st_size == 32 * MIB, "the export succeeded, but is truncated"
        assert image_path.read_bytes()[24 * MIB:][:BLOCK_SIZE] == make_block("N")


def test_idle_nvme_host_learns_of_a_growth(cluster):
    cluster.run_command("volume", "create", "v", "--size", "16M")
    controller = Controller(
        cluster.run_json("nvme", "create", "v", "host", "--gateway", "gateway-1"))
    partition_from_config(cluster, "gateway-1")
    cluster.run_command("volume", "resize", "v", "--size", "32M")
    assert wait_until(lambda: int.from_bytes(controller.identify_namespace()[:8], "little")
                      == 32 * MIB // SECTOR_SIZE, 30)
