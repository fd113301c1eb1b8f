"""Open bug: a disk that is unplugged after a restart of its gateway stays a client. The gateway
receives the same requests for a second block node that is added and removed."""
import pytest

from harness import parse_qemu_arguments, require_condition
from ownership_support import (PausedQemu, create_volume, get_arguments, start_reader,
                               start_writer, wait_for_owner, wait_until_serving)


def write_node(machine, node_name, character):
    command = f'qemu-io {node_name} "write -P {ord(character)} 0 4k"'
    machine.call_monitor("human-monitor-command", {"command-line": command})


def read_volume(cluster):
    reader = start_reader(cluster)
    character = reader.read_character()
    reader.quit_process()
    return character


@pytest.mark.open_bug("gateway_restart")
@pytest.mark.parametrize("restarts_gateway", [True, False], ids=["gateway_restart", "control"])
def test_machine_writes_after_the_second_plug(cluster, restarts_gateway):
    create_volume(cluster)
    options = parse_qemu_arguments(get_arguments(cluster))[1]
    machine = PausedQemu(cluster, [])
    machine.call_monitor("blockdev-add", options)
    write_node(machine, options["node-name"], "A")
    require_condition(read_volume(cluster) == "A", "the first write has failed")
    if restarts_gateway:
        cluster.stop("gateway-1")
        cluster.start("gateway-1")
        wait_until_serving(cluster)
    machine.call_monitor("blockdev-del", {"node-name": options["node-name"]})
    wait_for_owner(cluster, None)
    start_writer(cluster, "B", gateway="gateway-2").quit_process()

    machine.call_monitor("blockdev-add", options)
    write_node(machine, options["node-name"], "C")

    assert read_volume(cluster) == "C", "the write after the second plug was refused"


def test_machine_is_outdated_after_it_has_removed_a_second_node(cluster):
    create_volume(cluster)
    options = parse_qemu_arguments(get_arguments(cluster))[1]
    machine = PausedQemu(cluster, [])
    machine.call_monitor("blockdev-add", options)
    write_node(machine, options["node-name"], "A")
    cluster.stop("gateway-1")
    cluster.start("gateway-1")
    wait_until_serving(cluster)
    machine.call_monitor("blockdev-add", {**options, "node-name": "second"})
    machine.call_monitor("blockdev-del", {"node-name": "second"})
    start_writer(cluster, "B", gateway="gateway-2").quit_process()

    write_node(machine, options["node-name"], "X")

    assert read_volume(cluster) == "B"
