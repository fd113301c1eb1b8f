"""Requests of stalled volumes hold the gateway's memory, so a volume with a healthy chain hangs."""
import time

import pytest

from harness import HELD_REQUEST_TIMEOUT, require_condition


def find_volumes(chains):
    """Returns two volumes with the same servers, and one that uses none of those servers."""
    for name, chain in chains.items():
        same = [other for other in chains if chains[other] == chain]
        disjoint = [other for other in chains if not chains[other] & chain]
        if len(same) >= 2 and disjoint:
            return same[:2], disjoint[0]
    require_condition(False, f"no suitable volumes: chains={chains}")


@pytest.mark.parametrize("stalled_count", [2, 1], ids=["trigger", "control"])
@pytest.mark.open_bug("trigger")
def test_untouched_volume_answers_large_read(start_cluster, stalled_count):
    """With the default of 4 threads, the same happens to volumes whose names share a thread."""
    cluster = start_cluster(server_count=6, settings=["gateway.thread_count=1"])
    cluster.run_command("volume", "create", "v", "--size", "64M", "--count", 40)
    chains = {f"v{index}": frozenset(cluster.get_chain(f"v{index}")) for index in range(40)}
    stalled_volumes, untouched_volume = find_volumes(chains)
    stalled_vms = [cluster.start_vm(volume) for volume in stalled_volumes[:stalled_count]]
    untouched_vm = cluster.start_vm(untouched_volume)
    untouched_vm.write_block("A")
    cluster.kill(*chains[stalled_volumes[0]])
    for machine in stalled_vms:
        machine.send_command("read 0 32M")
    time.sleep(2)
    untouched_vm.write_block("B")
    untouched_vm.send_command("read 0 4M")
    is_answered = untouched_vm.wait_for_prompt(2 * HELD_REQUEST_TIMEOUT)
    print(cluster.explain_volume(untouched_volume))
    assert is_answered, "the read of the untouched volume has no reply after 20 s"
