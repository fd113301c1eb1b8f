"""The late requests of a cut-off or paused host never affect the VM that has replaced its own."""
import contextlib
import subprocess

import pytest

from cluster import wait_until
from harness import IO_TIMEOUT, require_condition
from ownership_support import (HOLD_TIMEOUT, assert_only_owner_writes, assert_outdated,
                               assert_owner_unaffected, assert_write_refused, create_volume,
                               get_address, get_arguments, isolate_gateway, make_server,
                               restart_gateway, start_reader, start_writer, take_over_volume,
                               wait_for_connection_count, wait_until_held, wait_until_stalled)
from packet_filter import end_partition
from socket_proxy import SocketProxy

for_write_sizes = pytest.mark.parametrize("write_size", ["8M", "1M"])


@pytest.fixture(autouse=True)
def volume(cluster):
    create_volume(cluster)


def start_large_write(machine, write_size):
    require_condition(machine.send_command(f"write -P {ord('X')} 0 {write_size}"), machine.output)


def assert_late_client_is_harmless(late_vm, owner):
    assert late_vm.wait_for_prompt(HOLD_TIMEOUT), late_vm.output
    assert_only_owner_writes(late_vm, owner)


@pytest.mark.parametrize("has_attach", [True, False], ids=["attach", "expiry"])
@pytest.mark.parametrize("fault", ["partition", "pause", "crash"])
def test_vm_of_an_unreachable_host_restarts_elsewhere(cluster, fault, has_attach):
    old_vm = start_writer(cluster, "O")
    begin_fault, end_fault = {
        "partition": (lambda: isolate_gateway(cluster), end_partition),
        "pause": (lambda: cluster.pause("gateway-1"), lambda: cluster.resume("gateway-1")),
        "crash": (lambda: cluster.kill("gateway-1"), lambda: cluster.start("gateway-1"))}[fault]
    begin_fault()
    old_vm.start_write("X")
    if has_attach:
        cluster.run_command("volume", "attach", "v", "gateway-2")
    new_vm = start_reader(cluster, gateway="gateway-2")
    assert new_vm.try_write("N", HOLD_TIMEOUT), new_vm.output
    end_fault()
    assert_write_refused(old_vm)
    assert_owner_unaffected(new_vm)
    new_vm.quit_process()
    assert_outdated(old_vm)


def test_owner_that_returns_before_it_expires_keeps_the_volume(cluster):
    owner = start_writer(cluster, "N")
    second_vm = start_reader(cluster, gateway="gateway-2")
    cluster.pause("gateway-1")
    second_vm.start_write("X")
    wait_until_held(cluster, "gateway-2")
    cluster.resume("gateway-1")
    assert_owner_unaffected(owner)
    assert_write_refused(second_vm)


@pytest.mark.parametrize("restarts_gateway", [False, True])
def test_vm_that_is_restarted_on_a_cut_off_host_does_not_take_the_volume(cluster, restarts_gateway):
    """As by a watchdog, before the operator boots the VM on another host."""
    arguments = get_arguments(cluster)
    hung_vm = start_writer(cluster, "O")
    isolate_gateway(cluster, "storage")
    for index, length in enumerate(["1M"] * 8 + ["4k"]):
        hung_vm.send_command(f"aio_write -P {ord('X')} {index}M {length}")
        hung_vm.wait_for_prompt(IO_TIMEOUT)
    hung_vm.kill_process()
    late_vm = cluster.start_qemu(arguments, timeout=0, repeats_open=True)
    wait_until_stalled(cluster)
    new_vm = take_over_volume(cluster)
    if restarts_gateway:
        cluster.stop("gateway-1")
    end_partition()
    cluster.start("gateway-1")
    assert_late_client_is_harmless(late_vm, new_vm)


def test_vm_that_connected_to_a_paused_gateway_does_not_take_the_volume(cluster):
    arguments = get_arguments(cluster)
    cluster.pause("gateway-1")
    late_vm = cluster.start_qemu(arguments, timeout=0, repeats_open=True)
    wait_until(lambda: any(line.split()[2] != "0"
                           for line in subprocess.getoutput("ss -xlH").splitlines()),
               "the connection is queued")
    new_vm = take_over_volume(cluster)
    cluster.resume("gateway-1")
    assert_late_client_is_harmless(late_vm, new_vm)


@pytest.mark.parametrize("other_client", ["reader", "writer", "ended_writer"])
def test_vm_whose_negotiation_is_overtaken(cluster, other_client):
    proxy = cluster.exit_stack.enter_context(
        contextlib.closing(SocketProxy(get_address(cluster, "tcp"))))
    proxy.is_open.clear()
    slow_vm = cluster.start_qemu(get_arguments(cluster), make_server(f"127.0.0.1:{proxy.port}"),
                                 timeout=0)
    wait_until(lambda: proxy.is_holding_bytes, "the negotiation has begun")
    other_vm = start_reader(cluster) if other_client == "reader" else start_writer(cluster, "N")
    if other_client == "ended_writer":
        other_vm.quit_process()
    proxy.is_open.set()
    assert slow_vm.wait_for_prompt(IO_TIMEOUT)
    if other_client == "writer":
        assert_only_owner_writes(slow_vm, other_vm)
    else:
        assert slow_vm.try_write("B"), slow_vm.output


def test_vm_that_a_full_gateway_could_not_record_does_not_take_the_volume(cluster):
    directory = cluster.directory / "data/gateway-1"
    cluster.stop("gateway-1")
    subprocess.run(["sh", "-c", 'cp -a "$0" "$0.copy" && mount -t tmpfs -o size=1M,mode=700 none '
                    '"$0" && cp -a "$0.copy/." "$0"', directory], check=True)
    cluster.exit_stack.callback(subprocess.run, ["umount", "-l", directory])
    with contextlib.suppress(OSError):
        (directory / "filler").write_bytes(bytes(2 << 20))
    restart_gateway(cluster)
    late_vm = cluster.start_qemu(get_arguments(cluster), timeout=0, repeats_open=True)
    wait_until(lambda: "guest_stall" in cluster.run_process("status", "--json").stdout,
               "the stall is reported")
    new_vm = take_over_volume(cluster)
    cluster.stop("gateway-1")
    (directory / "filler").unlink()
    cluster.start("gateway-1")
    assert_late_client_is_harmless(late_vm, new_vm)


@for_write_sizes
@pytest.mark.parametrize("has_written", [False, True])
def test_write_of_a_killed_client_never_follows_a_partition(cluster, write_size, has_written):
    killed_vm = start_writer(cluster, "O") if has_written else start_reader(cluster)
    isolate_gateway(cluster, "storage")
    start_large_write(killed_vm, write_size)
    wait_until_stalled(cluster)
    killed_vm.kill_process()
    new_vm = take_over_volume(cluster) if has_written else start_writer(cluster, "N",
                                                                        gateway="gateway-2")
    new_vm.quit_process()
    end_partition()
    wait_for_connection_count(cluster, 0)
    assert_owner_unaffected(cluster.start_vm("v"))


@for_write_sizes
@pytest.mark.parametrize("gateway", ["gateway-1", "gateway-2"])
def test_write_of_a_killed_client_never_follows_that_of_its_successor(cluster, write_size, gateway):
    """All servers restart meanwhile. The two clients race, so the test uses several volumes."""
    volumes = [f"v{index}" for index in range(8)]
    servers = cluster.get_node_ids("storage")
    cluster.run_command("volume", "create", "v", "--size", "16M", "--count", len(volumes))
    writers = [start_writer(cluster, "O", volume=volume) if index % 2 else
               cluster.start_vm(volume) for index, volume in enumerate(volumes)]
    arguments = [get_arguments(cluster, gateway=gateway, volume=volume) for volume in volumes]
    cluster.kill(*servers)
    for writer in writers:
        start_large_write(writer, write_size)
    wait_until_stalled(cluster, len(volumes))
    for writer in writers:
        writer.kill_process()
    machines = [cluster.start_qemu(item, timeout=0, repeats_open=True) for item in arguments]
    cluster.start(*servers)
    for machine in machines:
        assert machine.wait_for_prompt(HOLD_TIMEOUT) and machine.read_character(), machine.output
        assert machine.try_write("N"), machine.output
    wait_for_connection_count(cluster, len(volumes) if gateway == "gateway-1" else 0)
    for machine in machines:
        assert_owner_unaffected(machine)


@pytest.mark.parametrize("gateway", ["gateway-1", "gateway-2"])
def test_successor_reads_only_after_the_accepted_writes_of_a_killed_vm(cluster, gateway):
    """Otherwise those writes would outdate it."""
    arguments = get_arguments(cluster, gateway=gateway)
    for _ in range(10):
        killed_vm = start_writer(cluster, "O")
        for index in range(16):
            killed_vm.send_command(f"aio_write -P {ord('K')} {index}M 1M")
            killed_vm.wait_for_prompt(IO_TIMEOUT)
        killed_vm.kill_process()
        successor = cluster.start_qemu(arguments)
        assert_owner_unaffected(successor, successor.read_character())
        successor.quit_process()


def test_write_that_a_proxy_has_delayed_does_not_follow_an_attach(cluster):
    proxy = cluster.exit_stack.enter_context(
        contextlib.closing(SocketProxy(get_address(cluster, "tcp"))))
    old_vm = start_writer(cluster, "O", server=make_server(f"127.0.0.1:{proxy.port}"))
    proxy.is_open.clear()
    old_vm.start_write("X")
    wait_until(lambda: proxy.is_holding_bytes, "the write has reached the proxy")
    old_vm.kill_process()
    new_vm = take_over_volume(cluster)
    reply_count = proxy.reply_count
    proxy.is_open.set()
    wait_until(lambda: proxy.reply_count > reply_count, "the late write is answered")
    assert_owner_unaffected(new_vm)


@pytest.mark.parametrize("has_owner", [False, True])
def test_rights_outlast_a_change_of_the_head_and_of_the_config_leader(cluster, has_owner):
    first_vm = start_writer(cluster, "N") if has_owner else start_reader(cluster)
    second_vm = start_reader(cluster, gateway="gateway-2")
    if has_owner:
        second_vm.start_write("X")
        wait_until_held(cluster, "gateway-2")
    config_nodes = cluster.get_node_ids("config")
    cluster.kill(cluster.get_chain("v")[0], *config_nodes)
    cluster.start(*config_nodes)
    if has_owner:
        assert_owner_unaffected(first_vm)
        assert_write_refused(second_vm)
    else:
        assert second_vm.try_write("N"), second_vm.output
        assert_outdated(first_vm)
