"""The queued writes of a killed TCP client, whose FIN waits behind them, do not outdate its
successor.
"""
import time

import pytest

from harness import IO_TIMEOUT, require_condition
from ownership_support import create_volume, get_arguments, start_writer


@pytest.mark.parametrize("gateway", ["gateway-1", "gateway-2"])
@pytest.mark.parametrize("listener", ["tcp", "unix"], ids=["tcp", "control"])
def test_successor_of_a_killed_vm_writes(cluster, listener, gateway):
    create_volume(cluster)
    cluster.run_command("volume", "update", "v", "--bandwidth-limit", "512K", "--burst-seconds", 0)
    arguments = get_arguments(cluster, gateway=gateway)
    machine = start_writer(cluster, "A", listener)
    for index in range(8):
        require_condition(machine.send_command(f"aio_write -P 1 {2 * index}M 2M")
                          and machine.wait_for_prompt(IO_TIMEOUT), machine.output)
    time.sleep(0.5)
    machine.process.kill()
    machine.process.wait()

    successor = cluster.start_qemu(arguments)
    require_condition(successor.read_character() is not None, successor.output)
    assert successor.try_write("N"), successor.output
