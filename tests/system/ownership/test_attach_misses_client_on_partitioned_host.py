"""`volume attach` also fences a client that connected while its host was partitioned."""
import time

import pytest

from harness import IO_TIMEOUT, require_condition
from packet_filter import end_partition, list_hosts, start_partition


@pytest.mark.parametrize("is_restarted_in_partition", [True, False], ids=["trigger", "control"])
def test_attach_fences_vm_on_unreachable_host(cluster,
                                              is_restarted_in_partition):
    """The procedure "The source host is out of reach" of docs/live-migration.md. In the trigger
    case, the hung VM is restarted on its partitioned host first, as by a watchdog."""
    cluster.run_command("volume", "create", "v", "--size", "16M")
    qemu_arguments = cluster.get_qemu_arguments("v", "gateway-1")
    old_vm = cluster.start_qemu(qemu_arguments)
    old_vm.write_block("O")

    if is_restarted_in_partition:
        # A VM starts only if the config leader or the chain confirms the volume's size.
        start_partition(list_hosts(cluster, "gateway-1"), list_hosts(cluster, "storage"))
        old_vm.kill_process()
        old_vm = cluster.start_qemu(qemu_arguments)
        require_condition(old_vm.is_open, f"cannot open v: output={old_vm.output!r}")
    start_partition(list_hosts(cluster, "gateway-1"), list_hosts(cluster, "config", "storage"))
    require_condition(old_vm.start_write("X"), "the old VM is not idle")
    time.sleep(2)

    cluster.run_command("volume", "attach", "v", "gateway-2")
    new_vm = cluster.start_vm("v", "gateway-2")
    new_vm.write_block("N")

    end_partition()
    is_old_write_acknowledged = old_vm.wait_for_write(IO_TIMEOUT)
    character = new_vm.read_character()
    can_new_vm_write = new_vm.try_write("M")
    assert (is_old_write_acknowledged, character, can_new_vm_write) == (False, "N", True)
