"""Each test has a counterpart that needs the other outcome, and differs at most in its cookies."""
import time

import nbd
import pytest

from fencing_support import connect_tls_client, create_tls_volume, restart_gateway
from harness import parse_qemu_arguments, require_condition


def get_plain_arguments(cluster, *options):
    arguments = cluster.get_qemu_arguments("v", "gateway-1", *options)
    export = parse_qemu_arguments(arguments)[1]["export"]
    return [argument.replace(f'"{export}"', '"v"') for argument in arguments]


def test_new_tls_vm_writes_after_its_predecessor_died_unseen(cluster):
    """The counterpart is a fenced VM that reconnects."""
    options = create_tls_volume(cluster)["host"]
    killed_vm = cluster.start_vm("v", "gateway-1", *options)
    killed_vm.write_block("A")
    restart_gateway(cluster)
    killed_vm.kill_process()
    cluster.start_vm("v", "gateway-2").write_block("B")
    assert cluster.start_vm("v", "gateway-1", *options).try_write("C")


def test_older_tls_vm_stays_fenced_through_two_gateway_restarts(cluster):
    """The counterpart is a single VM that reconnects twice."""
    options = create_tls_volume(cluster)["host"]
    older_vm = cluster.start_vm("v", "gateway-1", *options)
    older_vm.write_block("A")
    restart_gateway(cluster)
    cluster.start_vm("v", "gateway-1", *options).write_block("B")
    restart_gateway(cluster)
    assert not older_vm.try_write("X")


def test_new_tls_vm_opens_reused_plain_name(cluster):
    """The counterpart is a VM of the deleted volume whose proxy has closed its connection."""
    options = create_tls_volume(cluster)["host"]
    arguments = get_plain_arguments(cluster, *options)
    killed_vm = cluster.start_qemu(arguments)
    killed_vm.write_block("A")
    killed_vm.kill_process()
    time.sleep(1)
    cluster.run_command("volume", "delete", "v", "--force")
    cluster.run_command("volume", "create", "v", "--size", "16M", "--tenant", "acme")
    assert cluster.start_qemu(arguments).try_write("B")


@pytest.mark.open_bug
def test_new_tls_client_without_a_cookie_base_opens_reused_plain_name(cluster):
    """The counterpart is the reconnect of the deleted volume's client."""
    options = create_tls_volume(cluster)["host"]
    arguments = get_plain_arguments(cluster, *options)
    connect_tls_client(cluster, options, True, arguments).pwrite(bytes(512), 0)
    cluster.run_command("volume", "delete", "v", "--force")
    cluster.run_command("volume", "create", "v", "--size", "16M", "--tenant", "acme")
    handle = connect_tls_client(cluster, options, True, arguments)
    try:
        handle.pread(512, 0)
    except nbd.Error as error:
        require_condition(error.errno == "EIO", f"unexpected error={error}")
        raise AssertionError("the read got EIO") from error
