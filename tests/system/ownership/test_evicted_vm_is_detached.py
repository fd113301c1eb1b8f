"""After a gateway restart, a VM whose session was evicted keeps its volume attached."""
import time

import pytest

from harness import require_condition


@pytest.mark.parametrize("other_vm_count", [16, 15], ids=["trigger", "control"])
def test_delete_refuses_volume_of_running_vm(cluster, other_vm_count):
    """Volume v is a shared base image. All VMs but the first have exited."""
    cluster.run_command("volume", "create", "v", "--size", "16M")
    writer = cluster.start_vm("v")
    writer.write_block("A")
    writer.quit_process()
    qemu_arguments = cluster.get_qemu_arguments("v")
    machines = [cluster.start_qemu(qemu_arguments) for _ in range(1 + other_vm_count)]
    require_condition(all(machine.read_character() == "A" for machine in machines), "a read failed")
    time.sleep(1)
    for machine in machines[1:]:
        machine.quit_process()
    cluster.stop("gateway-1")
    cluster.start("gateway-1")
    require_condition(cluster.wait_for_health(), "not healthy after the restart of gateway-1")
    is_deleted = cluster.try_command("volume", "delete", "v")
    assert (is_deleted, machines[0].read_character()) == (False, "A")
