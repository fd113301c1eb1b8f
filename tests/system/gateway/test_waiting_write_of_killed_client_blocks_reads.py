"""The write of a killed machine that waits for space does not hold the machine's next start."""
import os

import pytest

from harness import BLOCK_SIZE, require_condition

REQUEST_TIMEOUT = 10


def write_until_one_waits(machine):
    for index in range(256):
        machine.send_command(f"write -P {ord('A')} {index * 256}k 256k")
        if not machine.wait_for_prompt(3):
            return
    require_condition(False, "no write waits for space")


@pytest.mark.parametrize("has_waiting_write", [True, False], ids=["waiting_write", "control"])
def test_killed_machine_restarts_on_a_full_server(start_cluster, has_waiting_write):
    cluster = start_cluster(server_count=6, capacity="32M",
                            settings=["recovery.server_bandwidth=32K"])
    cluster.run_command("volume", "create", "v", "--size", "64M", "--count", "6")
    chain = set(cluster.get_chain("v0"))
    # Each server of v0 gets a replica that can move away, which takes minutes.
    for index in range(1, 6):
        if chain & set(cluster.get_chain(f"v{index}")):
            client = cluster.connect_client(f"v{index}", "gateway-2")
            client.write_data(os.urandom(1024 * BLOCK_SIZE), 0)
    machine = cluster.start_vm("v0")
    write_until_one_waits(machine)
    machine.process.kill()
    machine.process.wait()
    if not has_waiting_write:  # The servers stay full, but the gateway forgets the write.
        cluster.kill("gateway-1")
        cluster.start("gateway-1")

    restarted_machine = cluster.start_vm("v0")

    assert restarted_machine.read_character(REQUEST_TIMEOUT) == "A", (
        f"no reply to a read within {REQUEST_TIMEOUT} s\n{cluster.explain_volume('v0')}")
    assert restarted_machine.try_write("B", REQUEST_TIMEOUT), (
        f"no reply to an overwrite within {REQUEST_TIMEOUT} s\n{cluster.explain_volume('v0')}")
