"""The held write of a killed client neither overwrites nor fences the VM that replaces it."""
import time

import pytest

from harness import IO_TIMEOUT, require_condition, wait_until
from packet_filter import end_partition, list_hosts, start_partition

for_write_sizes = pytest.mark.parametrize("write_size", ["8M", "1M"], ids=["trigger", "control"])


def start_and_kill_writer(cluster, qemu_arguments, write_size):
    """The writer hangs in a write of "X", and is killed."""
    writer = cluster.start_qemu(qemu_arguments)
    require_condition(writer.send_command(f"write -P {ord('X')} 0 {write_size}"),
                      f"cannot open v: output={writer.output!r}")
    time.sleep(1)
    writer.process.kill()
    writer.process.wait(IO_TIMEOUT)
    time.sleep(2)


def assert_vm_keeps_its_data(machine):
    wait_until(lambda: machine.read_character() != "N", 10)
    assert (machine.read_character(), machine.try_write("M")) == ("N", True)


@for_write_sizes
def test_killed_client_never_writes_after_partition(cluster, write_size):
    """gateway-1 cannot reach the storage servers. Its client is killed, and only then does a VM
    start on gateway-2."""
    cluster.run_command("volume", "create", "v", "--size", "16M")
    qemu_arguments = cluster.get_qemu_arguments("v", "gateway-1")
    start_partition(list_hosts(cluster, "gateway-1"), list_hosts(cluster, "storage"))
    start_and_kill_writer(cluster, qemu_arguments, write_size)
    machine = cluster.start_vm("v", "gateway-2")
    machine.write_block("N")
    end_partition()
    assert_vm_keeps_its_data(machine)


@for_write_sizes
def test_killed_client_never_writes_after_restart_of_chain(cluster, write_size):
    """The storage servers restart. The two sessions race, so the test uses several volumes."""
    volume_count = 8
    servers = ["storage-1", "storage-2", "storage-3"]
    cluster.run_command("volume", "create", "v", "--size", "16M", "--count", volume_count)
    qemu_arguments = [[cluster.get_qemu_arguments(f"v{index}", f"gateway-{number}")
                       for number in (1, 2)] for index in range(volume_count)]
    cluster.kill(*servers)
    writers = [cluster.start_qemu(first_arguments) for first_arguments, _ in qemu_arguments]
    for writer in writers:
        require_condition(writer.send_command(f"write -P {ord('X')} 0 {write_size}"),
                          f"cannot open the volume: output={writer.output!r}")
    time.sleep(1)
    for writer in writers:
        writer.process.kill()
        writer.process.wait(IO_TIMEOUT)
    time.sleep(2)
    machines = [cluster.start_qemu(second_arguments) for _, second_arguments in qemu_arguments]
    for machine in machines:
        require_condition(machine.start_write("N"), f"cannot write: output={machine.output!r}")
    cluster.start(*servers)
    is_acknowledged = [machine.wait_for_write(IO_TIMEOUT) for machine in machines]
    time.sleep(5)
    results = [(is_acknowledged[index], machine.read_character(), machine.try_write("M"))
               for index, machine in enumerate(machines)]
    print(f"results={results}")
    assert results == [(True, "N", True)] * volume_count
