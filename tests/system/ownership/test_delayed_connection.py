"""A client whose gateway delays its connection stays older than one that starts meanwhile."""
import contextlib
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from fencing_support import create_tls_volume
from harness import require_condition, wait_until
from packet_filter import add_filter_rules, set_filter_rules


def start_live_vm(cluster):
    cluster.run_command("volume", "attach", "v", "gateway-2")
    live_vm = cluster.start_vm("v", "gateway-2")
    live_vm.write_block("B")
    return live_vm


def wait_until_queued(command):
    """`command` lists listening sockets, with their queue lengths in the third column."""
    require_condition(wait_until(lambda: any(
        line.split()[2] != "0" for line in subprocess.getoutput(command).splitlines()), 20),
        "no connection is queued")


def assert_only_live_vm_writes(old_vm, live_vm):
    outcome = (old_vm.try_write("X"), live_vm.read_character(), live_vm.try_write("C"))
    assert outcome == (False, "B", True)


def test_vm_that_connected_to_paused_gateway_stays_older(cluster):
    cluster.run_command("volume", "create", "v", "--size", "16M")
    arguments = cluster.get_qemu_arguments("v")
    cluster.pause("gateway-1")
    with ThreadPoolExecutor() as executor:
        old_start = executor.submit(cluster.start_qemu, arguments)
        wait_until_queued("ss -xlH")
        time.sleep(1)
        live_vm = start_live_vm(cluster)
        cluster.resume("gateway-1")
        require_condition(old_start.result().is_open, "the old VM did not open the volume")
        assert_only_live_vm_writes(old_start.result(), live_vm)


@pytest.mark.parametrize("is_remote", [False, True])
def test_vm_that_starts_late_in_a_pause_is_the_newest(cluster, is_remote):
    options = create_tls_volume(cluster)["host"]
    arguments = cluster.get_qemu_arguments("v", "gateway-1", *(options if is_remote else ()))
    cluster.pause("gateway-1")
    start_live_vm(cluster).quit_process()
    time.sleep(1)
    with ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.start_qemu, arguments)
        time.sleep(2)
        cluster.resume("gateway-1")
        assert start.result().try_write("C")


def test_vm_with_slow_negotiation_stays_older_on_one_gateway(cluster):
    arguments = cluster.get_qemu_arguments("v", "gateway-1", *create_tls_volume(cluster)["host"])
    port = cluster.get_node("gateway-1")["nbd_tls_address"].rsplit(":", 1)[1]
    cluster.pause("gateway-1")
    with ThreadPoolExecutor() as executor:
        old_start = executor.submit(cluster.start_qemu, arguments)
        wait_until_queued(f"ss -tulH sport = :{port}")
        add_filter_rules(f"tcp sport {port} drop")
        cluster.resume("gateway-1")
        live_vm = cluster.start_vm("v")
        live_vm.write_block("B")
        set_filter_rules()
        require_condition(old_start.result().is_open, "the old VM did not open the volume")
        assert_only_live_vm_writes(old_start.result(), live_vm)


def test_vm_that_gateway_could_not_record_does_not_return_as_new(cluster):
    cluster.run_command("volume", "create", "v", "--size", "16M")
    directory = cluster.directory / "data/gateway-1"
    cluster.stop("gateway-1")
    subprocess.run('cp -a "$0" "$0.copy" && mount -t tmpfs -o size=1M,mode=700 none "$0" && '
                   'cp -a "$0.copy/." "$0"'.replace("$0", str(directory)), shell=True, check=True)
    cluster.exit_stack.callback(subprocess.run, ["umount", "-l", directory])
    cluster.start("gateway-1")
    with contextlib.suppress(OSError):
        (directory / "filler").write_bytes(bytes(2 << 20))
    with ThreadPoolExecutor() as executor:
        old_start = executor.submit(cluster.start_qemu, cluster.get_qemu_arguments("v"))
        require_condition(
            wait_until(lambda: cluster.get_metric("gateway-1", "gateway_connections") == 1, 20),
            "the old VM did not connect")
        is_reported = wait_until(
            lambda: "guest_stall" in cluster.run_process("status", "--json").stdout, 15)
        live_vm = start_live_vm(cluster)
        cluster.stop("gateway-1")
        (directory / "filler").unlink()
        cluster.start("gateway-1")
        assert_only_live_vm_writes(old_start.result(), live_vm)
        assert is_reported


def test_vm_that_waits_for_probe_stays_older_on_one_gateway(cluster):
    options = create_tls_volume(cluster)
    arguments = cluster.get_qemu_arguments("v", "gateway-1", *options["host"])
    later_arguments = cluster.get_qemu_arguments("v", "gateway-1", *options["backup"])
    volume_id = cluster.run_json("volume", "show", "v")["id"]
    cluster.start_qemu([item.replace(f'"v:{volume_id}"', '"v"') for item in arguments])
    address = cluster.get_node("gateway-1")["nbd_tls_address"]
    port = subprocess.getoutput(f"ss -Htn state established src {address}").split(":")[-1]
    add_filter_rules(f"tcp sport {port} drop")
    time.sleep(2)
    with ThreadPoolExecutor() as executor:
        old_start = executor.submit(cluster.start_qemu, arguments)
        time.sleep(0.5)
        require_condition(
            wait_until(lambda: old_start.done() or
                       cluster.get_metric("gateway-1", "gateway_connections") == 2, 20),
            "the old VM did not connect")
        live_vm = cluster.start_qemu(later_arguments)
        live_vm.write_block("B")
        assert_only_live_vm_writes(old_start.result(), live_vm)


@pytest.mark.open_bug
def test_reader_that_overtakes_the_only_vm_does_not_fence_it(cluster):
    arguments = cluster.get_qemu_arguments("v", "gateway-1", *create_tls_volume(cluster)["host"])
    port = cluster.get_node("gateway-1")["nbd_tls_address"].rsplit(":", 1)[1]
    cluster.pause("gateway-1")
    with ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.start_qemu, arguments)
        wait_until_queued(f"ss -tulH sport = :{port}")
        add_filter_rules(f"tcp sport {port} drop")
        cluster.resume("gateway-1")
        time.sleep(2)
        require_condition(cluster.start_vm("v").read_character(), "the reader failed")
        set_filter_rules()
        require_condition(start.result().is_open, "the VM did not open the volume")
        assert start.result().try_write("A")
