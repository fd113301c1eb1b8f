"""Chains whose members are all healthy serve I/O throughout a config outage."""
import contextlib
import os
import signal
import time

import pytest
from harness import CONFIG_NODES, make_block, parse_qemu_arguments, require_condition

STALL_TIMEOUT = 25
ETCD_NODES = ["etcd-1", "etcd-2", "etcd-3"]


def write_for(client, seconds):
    """Keeps one write in flight for `seconds`. Returns the cookie of an unanswered one, or None."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        cookie = client.start_write(make_block("a"), 0)
        if not client.wait_for_reply(cookie, max(deadline - time.monotonic(), 0.05)):
            return cookie
    return None


def resume_process(pid):
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal.SIGCONT)


def pause_nodes(cluster, *node_ids):
    for node_id in node_ids:
        pid = cluster.get_node(node_id)["pid"]
        os.kill(pid, signal.SIGSTOP)
        cluster.exit_stack.callback(resume_process, pid)


@pytest.mark.parametrize("etcd_fault, pause_seconds", [("hang", 0), ("kill", 0.6), ("hang", 0.6)],
                         ids=["control_no_pause", "control_no_leader", "pause"])
def test_brief_pause_during_etcd_outage(cluster, etcd_fault, pause_seconds):
    """The pause is shorter than failure_timeout, and begins 3 s after etcd has lost its quorum."""
    cluster.run_command("volume", "create", "v", "--size", "4M")
    client = cluster.connect_client("v")
    server_pid = cluster.get_node(cluster.get_chain("v")[1])["pid"]
    require_condition(write_for(client, 4) is None, "the load stalled without a fault")
    if etcd_fault == "hang":
        pause_nodes(cluster, *ETCD_NODES[1:])
    else:
        cluster.kill(*CONFIG_NODES)
    require_condition(write_for(client, 3) is None, "the load stalled before the pause")
    if pause_seconds:
        os.kill(server_pid, signal.SIGSTOP)
        write_for(client, pause_seconds)
        os.kill(server_pid, signal.SIGCONT)
    time.sleep(0.5)
    assert client.wait_for_reply(client.start_write(make_block("b"), 1), STALL_TIMEOUT), (
        f"no reply within {STALL_TIMEOUT} s, although all members run")


@pytest.mark.parametrize("restarts_gateway", [False, True], ids=["control", "restart"])
def test_gateway_restart_during_config_outage(cluster, restarts_gateway):
    cluster.run_command("volume", "create", "v", "--size", "4M")
    machine = cluster.start_vm("v")
    machine.write_block("a")
    cluster.kill(*CONFIG_NODES)
    if restarts_gateway:
        cluster.stop("gateway-1")
        cluster.start("gateway-1")
    assert machine.try_write("b", STALL_TIMEOUT), f"no reply within {STALL_TIMEOUT} s"


@pytest.mark.parametrize("is_pinned", [False, True], ids=["plain", "pinned"])
def test_new_client_after_gateway_restart_during_config_outage(cluster, is_pinned):
    """The VM's host restarts, so both the gateway and the VM are new processes."""
    cluster.run_command("volume", "create", "v", "--size", "4M")
    arguments = cluster.get_qemu_arguments("v")
    if not is_pinned:
        export = parse_qemu_arguments(arguments)[1]["export"]
        arguments = [item.replace(export, "v") for item in arguments]
    old_vm = cluster.start_qemu(arguments)
    old_vm.write_block("a")
    cluster.kill(*CONFIG_NODES)
    cluster.stop("gateway-1")
    old_vm.kill_process()
    cluster.start("gateway-1")
    time.sleep(1)
    new_vm = cluster.start_qemu(arguments)
    assert new_vm.try_write("b", STALL_TIMEOUT), new_vm.output


def test_tls_client_after_gateway_restart_during_config_outage(cluster):
    key_path = cluster.directory / "tls" / "keys.psk"
    key_path.parent.mkdir()
    cluster.run_command("tenant", "create", "acme")
    cluster.run_command("credential", "create", "host", "--tenant", "acme", "--psk-file", key_path)
    cluster.run_command("volume", "create", "v", "--size", "4M", "--tenant", "acme")
    machine = cluster.start_vm("v", "gateway-1", "--tls-dir", key_path.parent,
                               "--psk-identity", "host")
    machine.write_block("a")
    cluster.kill(*CONFIG_NODES)
    cluster.stop("gateway-1")
    cluster.start("gateway-1")
    assert machine.try_write("b", STALL_TIMEOUT), f"no reply within {STALL_TIMEOUT} s"
