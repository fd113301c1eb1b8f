"""The upgrade from the previous releases, node by node and under load."""
import collections
import concurrent.futures
import itertools
import random
import threading

import pytest

from harness import (BLOCK_SIZE, CATENA_0_2_1_BINARY, CATENA_0_3_0_BINARY, CATENA_BINARY,
                     COMMAND_TIMEOUT, CONFIG_NODES, CURRENT_FORMAT, make_block)
from metadata_support import wait_for_status

SERVERS = [f"storage-{number}" for number in (1, 2, 3, 4)]
GATEWAYS = ["gateway-1", "gateway-2"]
SECTOR_SIZE = 512
SECTOR_COUNT = 64 * BLOCK_SIZE // SECTOR_SIZE
NODE_ORDERS = {
    "gateways_first": GATEWAYS + SERVERS + CONFIG_NODES,
    "gateways_then_config": GATEWAYS + CONFIG_NODES + SERVERS,
    "servers_first": SERVERS + CONFIG_NODES + GATEWAYS,
    "config_first": CONFIG_NODES + GATEWAYS + SERVERS,
}


def run_guest_command(machine, command):
    assert machine.send_command(command) and machine.wait_for_prompt(COMMAND_TIMEOUT), command
    assert "failed" not in machine.output, f"command={command!r} output={machine.output!r}"


def run_guest_load(machine, seed, stop_event):
    """Writes, zeroes and verifies sectors until `stop_event` is set, and then verifies all."""
    generator, patterns = random.Random(seed), [0] * SECTOR_COUNT

    def verify_sector(index):
        run_guest_command(machine, f"read -P {patterns[index]} {index * SECTOR_SIZE} {SECTOR_SIZE}")

    while not stop_event.wait(0.005):
        count = generator.choice([1, 8, 24])
        first, pattern = generator.randrange(SECTOR_COUNT - count), generator.randrange(-60, 256)
        option = f"-P {pattern}" if pattern > 0 else "-z -u"
        run_guest_command(machine, f"write {option} {first * SECTOR_SIZE} {count * SECTOR_SIZE}")
        patterns[first:first + count] = [max(pattern, 0)] * count
        verify_sector(generator.randrange(SECTOR_COUNT))
    for index in range(SECTOR_COUNT):
        verify_sector(index)


def restart_node(cluster, node):
    cluster.stop(node)
    cluster.start(node)
    assert cluster.wait_for_health(), (
        f"not healthy after the restart of {node}: {cluster.run_process('status')}")


def assert_new_volume_works(cluster, name, gateway):
    cluster.run_command("volume", "create", name, "--size", "1M")
    machine = cluster.start_vm(name, gateway)
    assert machine.try_write("N") and machine.read_character() == "N"
    machine.quit_process()
    cluster.run_command("volume", "delete", name, "--force")


def create_image_with_clone(cluster):
    cluster.run_command("volume", "create", "image", "--size", "1M")
    with cluster.connect("image") as handle:
        handle.pwrite(make_block("S") * 2, 0)
        cluster.run_command("snapshot", "create", "image@base")
        handle.pwrite(make_block("L"), 0)
    cluster.run_command("volume", "clone", "image@base", "clone")
    with cluster.connect("clone") as handle:
        handle.pwrite(make_block("C"), BLOCK_SIZE)


def assert_snapshots_and_clone_work(cluster, snapshot_name):
    cluster.run_command("snapshot", "create", f"clone@{snapshot_name}")
    expected_content = {"image": "LS", "image@base": "SS", "clone": "SC",
                        f"clone@{snapshot_name}": "SC"}
    for (export, characters), gateway in itertools.product(expected_content.items(), GATEWAYS):
        with cluster.connect(export, gateway) as handle:
            assert handle.pread(2 * BLOCK_SIZE, 0) == b"".join(map(make_block, characters)), (
                f"export={export} gateway={gateway}")


@pytest.mark.parametrize("order", NODE_ORDERS)
@pytest.mark.parametrize("old_binary", [CATENA_0_2_1_BINARY, CATENA_0_3_0_BINARY],
                         ids=["0.2.1", "0.3.0"])
def test_guests_and_fences_outlast_a_rolling_upgrade(start_cluster, old_binary, order):
    """The format gate opens under load, and only after the last node has been upgraded."""
    cluster = start_cluster(len(SERVERS), binary=old_binary)
    for name in ("a", "b", "moved"):
        cluster.run_command("volume", "create", name, "--size", "16M")
    machines = [cluster.start_vm(name, gateway) for name, gateway in zip("ab", GATEWAYS)]
    fenced_machine = cluster.start_vm("moved", "gateway-1")
    fenced_machine.write_block("A")
    live_machine = cluster.start_vm("moved", "gateway-2")
    if old_binary == CATENA_0_3_0_BINARY:
        cluster.run_command("volume", "handover", "moved", "gateway-2")
    live_machine.write_block("B")
    has_snapshots = old_binary == CATENA_0_3_0_BINARY
    if has_snapshots:
        create_image_with_clone(cluster)

    cluster.binary = CATENA_BINARY
    old_nodes = {node for node in NODE_ORDERS[order] if not node.startswith("etcd")}
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        loads = [executor.submit(run_guest_load, machine, seed, stop_event)
                 for seed, machine in enumerate(machines)]
        try:
            for node, gateway in zip(NODE_ORDERS[order], itertools.cycle(GATEWAYS)):
                if old_nodes:
                    assert wait_for_status(
                        cluster, lambda status: status["config"]["format"] < CURRENT_FORMAT)
                restart_node(cluster, node)
                old_nodes.discard(node)
                assert_new_volume_works(cluster, node, gateway)
                if has_snapshots:
                    assert_snapshots_and_clone_work(cluster, node)
            assert wait_for_status(
                cluster, lambda status: status["config"]["format"] == CURRENT_FORMAT)
            # These nodes read what they have stored in the new format.
            for node in (cluster.get_chain("a")[0], cluster.get_chain("moved")[0], *GATEWAYS):
                restart_node(cluster, node)
            assert_new_volume_works(cluster, "last", GATEWAYS[0])
            if has_snapshots:
                assert_snapshots_and_clone_work(cluster, "last")
        finally:
            stop_event.set()
        for load in loads:
            load.result()

    assert not fenced_machine.try_write("C")
    assert live_machine.read_character() == "B" and live_machine.try_write("D")

    assert cluster.wait_for_health()
    volume_ids = [volume["id"] for volume in cluster.run_json("volume", "list")]
    digests = collections.defaultdict(list)
    for report in cluster.check_stores():
        for replica in report["replicas"]:
            digests[replica["volume_id"]].append(replica["digest"])
    assert all(digests[key] == digests[key][:1] * 3 != [] for key in volume_ids), digests
