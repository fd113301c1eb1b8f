"""A remote TLS VM keeps its session if it reconnects while its previous connection is half-open."""
import pytest

from fencing_support import create_tls_volume, reset_client_side, restart_gateway


def test_older_vm_stays_older(cluster):
    options = create_tls_volume(cluster)
    older_vm = cluster.start_vm("v", "gateway-1", *options["host"])
    older_vm.write_block("A")
    later_vm = cluster.start_vm("v", "gateway-2", *options["backup"])
    assert later_vm.read_character() == "A"
    reset_client_side(cluster, older_vm, options["host"])
    older_vm.write_block("B")
    assert (later_vm.try_write("C"), older_vm.try_write("D")) == (True, False)


@pytest.mark.parametrize("event", ["gateway_restart", "resize", "vm_restart", "attach_and_reset"])
def test_sole_vm_keeps_writing(cluster, event):
    options = create_tls_volume(cluster)["host"]
    machine = cluster.start_vm("v", "gateway-1", *options)
    machine.write_block("A")
    reset_client_side(cluster, machine, options)
    machine.write_block("B")
    if event == "gateway_restart":
        restart_gateway(cluster)
    elif event == "resize":
        cluster.run_command("volume", "resize", "v", "--size", "32M", "--reconnect")
    elif event == "vm_restart":
        machine.quit_process()
        machine = cluster.start_vm("v", "gateway-1", *options)
    else:
        cluster.run_command("volume", "attach", "v", "gateway-1")
        reset_client_side(cluster, machine, options)
    assert machine.try_write("C"), f"the only client cannot write: output={machine.output!r}"
