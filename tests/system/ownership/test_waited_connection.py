"""The newest VM must write although its connection waited for that of a killed client."""
import os
import signal
import time

import nbd

from harness import require_condition


def run_client(host, port):
    """Writes once and stops itself. After SIGCONT it sends more trims than the gateway reads."""
    handle = nbd.NBD()
    handle.set_export_name("v")
    handle.connect_tcp(host, port)
    handle.pwrite(b"A" * 4096, 0)
    os.kill(os.getpid(), signal.SIGSTOP)
    for index in range(600):
        handle.aio_trim(4096, (index + 1) * 4096)
    while True:
        handle.poll(100)


def test_restarted_vm_writes_despite_an_earlier_attachment(cluster):
    cluster.run_command("volume", "create", "v", "--size", "16M")
    earlier_vm = cluster.start_vm("v", "gateway-2")
    earlier_vm.read_character()
    cluster.run_command("volume", "attach", "v", "gateway-2")
    earlier_vm.quit_process()
    time.sleep(2)
    arguments = cluster.get_qemu_arguments("v")
    host, port = cluster.get_node("gateway-1")["address"].rsplit(":", 1)
    if (child_pid := os.fork()) == 0:
        try:
            run_client(host, port)
        finally:
            os._exit(1)
    require_condition(os.WIFSTOPPED(os.waitpid(child_pid, os.WUNTRACED)[1]), "the client failed")
    time.sleep(3)
    servers = cluster.get_node_ids("storage")
    cluster.kill(*servers)
    os.kill(child_pid, signal.SIGCONT)
    time.sleep(1)
    os.kill(child_pid, signal.SIGKILL)
    os.waitpid(child_pid, 0)
    time.sleep(0.5)
    machine = cluster.start_qemu(arguments, {"type": "inet", "host": host, "port": port})
    require_condition(machine.is_open, machine.output)
    time.sleep(1)
    cluster.start(*servers)
    assert machine.try_write("B"), f"output={machine.output!r}"
