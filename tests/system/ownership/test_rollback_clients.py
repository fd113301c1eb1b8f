"""After a return to an older disk, no client continues from data that is gone, an attach holds,
and a new VM writes."""
import subprocess

import pytest

from cluster import wait_until
from harness import CONFIG_NODES, HEAL_TIMEOUT, IO_TIMEOUT, NbdClient
from ownership_support import (HOLD_TIMEOUT, assert_only_owner_writes, assert_outdated,
                               assert_owner_unaffected, create_volume, get_arguments, start_reader,
                               start_writer, take_over_volume)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(server_count=5)
    create_volume(cluster)
    return cluster


def copy_store(source_path, destination_path):
    subprocess.run(["cp", "--sparse=always", source_path, destination_path], check=True)


def save_images(cluster, servers):
    cluster.pause(*servers)
    for server in servers:
        copy_store(cluster.get_store_path(server), cluster.directory / f"{server}-store")
    cluster.resume(*servers)


def restore_images(cluster, servers):
    for server in servers:
        copy_store(cluster.directory / f"{server}-store", cluster.get_store_path(server))


def save_head_image(cluster):
    """Returns the chain."""
    chain = cluster.get_chain("v")
    save_images(cluster, chain[:1])
    return chain


def try_confirm(cluster, server):
    return cluster.try_command("volume", "confirm", "v", server, "--accept-loss")


def resume_from_image(cluster, chain):
    cluster.kill(*cluster.get_node_ids("storage"))
    restore_images(cluster, chain[:1])
    cluster.start(*set(cluster.get_node_ids("storage")) - set(chain[1:]), *CONFIG_NODES)
    wait_until(lambda: try_confirm(cluster, chain[0]), "volume confirm succeeds")


def assert_write_fails(machine):
    assert machine.start_write("X") and machine.wait_for_prompt(HEAL_TIMEOUT), machine.output
    assert "write failed" in machine.output


def assert_every_request_fails(machine):
    assert machine.read_character(HEAL_TIMEOUT) is None
    assert "Input/output error" in machine.output
    assert_write_fails(machine)


def assert_new_vm_writes(cluster, gateway="gateway-1"):
    """Needs no command, but may wait for an owner that the image has restored."""
    machine = cluster.start_qemu(get_arguments(cluster, gateway=gateway), timeout=HOLD_TIMEOUT,
                                 repeats_open=True)
    assert machine.read_character() == "O"
    assert machine.try_write("M", HOLD_TIMEOUT), machine.output
    return machine


@pytest.mark.parametrize("event", ["none", "gateway_restart", "gateway_down", "many_readers"])
def test_attach_holds_after_a_rollback(cluster, event):
    """The old VM is the owner in the image."""
    old_vm = start_writer(cluster, "O")
    chain = save_head_image(cluster)
    live_vm = take_over_volume(cluster)
    assert_outdated(old_vm)
    for _ in range(17 if event == "many_readers" else 0):
        start_reader(cluster, gateway="gateway-2")
    if event.startswith("gateway"):
        cluster.kill("gateway-1", "gateway-2")
        cluster.start("gateway-1", *["gateway-2"] * (event == "gateway_restart"))
    resume_from_image(cluster, chain)
    assert_write_fails(old_vm)
    cluster.start("gateway-2")
    assert_every_request_fails(live_vm)
    assert_new_vm_writes(cluster)


@pytest.mark.parametrize("event", ["none", "gateway_restart", "gateway_down"])
@pytest.mark.parametrize("has_confirm", [True, False], ids=["confirm", "two_old_disks"])
def test_vm_whose_writes_a_rollback_has_discarded_stops(cluster, event, has_confirm):
    """The volume changes owners during a config outage, so only gateway-2 knows of that."""
    old_client = NbdClient(arguments := get_arguments(cluster))
    old_client.write_blocks("O", 0, 1)
    live_vm = start_reader(cluster, gateway="gateway-2")
    chain = cluster.get_chain("v")
    node_ids = cluster.get_node_ids("storage")
    cluster.kill(*CONFIG_NODES)
    save_images(cluster, chain[:2])
    del old_client  # Closes the socket.
    live_vm.write_block("N")
    cluster.kill(*node_ids, *["gateway-2"] * (event != "none"))
    if event == "gateway_restart":
        cluster.start("gateway-2")
    if has_confirm:
        resume_from_image(cluster, chain)
    else:
        restore_images(cluster, chain[:2])
        cluster.get_store_path(chain[2]).unlink()
        cluster.start(*node_ids, *CONFIG_NODES)
        reader = cluster.start_qemu(arguments, timeout=0, repeats_open=True)
        wait_until(lambda: reader.wait_for_prompt(0) or try_confirm(cluster, chain[0]),
                   "the volume resumes")
    new_vm = assert_new_vm_writes(cluster)
    cluster.start("gateway-2")
    assert_write_fails(live_vm)
    assert live_vm.read_character() != "O"
    assert_owner_unaffected(new_vm, "M")


@pytest.mark.parametrize("listener", ["unix", "local_tls"])
@pytest.mark.parametrize("history", ["same_vm", "restarted_vm", "attached_vm"])
def test_new_vm_writes_after_the_only_one_lost_a_write(cluster, listener, history):
    machine = start_writer(cluster, "O", listener)
    chain = save_head_image(cluster)
    if history != "same_vm":
        machine.quit_process()
        if history == "attached_vm":
            cluster.run_command("volume", "attach", "v", "gateway-1")
        machine = start_reader(cluster, listener)
    machine.write_block("N")
    resume_from_image(cluster, chain)
    assert_every_request_fails(machine)
    machine.quit_process()
    assert_new_vm_writes(cluster)


def test_process_reopens_its_disk_after_a_rollback(cluster):
    client = cluster.connect_client("v")
    client.write_blocks("O", 0, 1)
    chain = save_head_image(cluster)
    client.close_connection()
    client = cluster.connect_client("v")
    client.write_blocks("N", 0, 1)
    resume_from_image(cluster, chain)
    assert client.read_data(0) is None
    client.close_connection()
    client = cluster.connect_client("v")
    assert client.read_data(0)[:1] == b"O"
    client.write_blocks("M", 0, 1)


def test_reader_of_discarded_data_never_writes(cluster):
    """Its indexes exceed those of the clients that connect after the rollback."""
    start_writer(cluster, "O").quit_process()
    chain = save_head_image(cluster)
    for _ in range(3):
        start_writer(cluster, "N").quit_process()
    older_vm = start_reader(cluster)
    resume_from_image(cluster, chain)
    assert_new_vm_writes(cluster, "gateway-2").quit_process()
    assert_write_fails(older_vm)


def test_client_that_connected_after_the_image_stays_older(cluster):
    """The rollback discards only open records."""
    start_writer(cluster, "O").quit_process()
    chain = save_head_image(cluster)
    for _ in range(8):
        start_reader(cluster).quit_process()
    older_vm = start_reader(cluster)
    resume_from_image(cluster, chain)
    assert_new_vm_writes(cluster, "gateway-2").quit_process()
    assert_write_fails(older_vm)


@pytest.mark.parametrize("has_old_gateway", [True, False])
def test_discarded_owner_stops_nobody(cluster, has_old_gateway):
    """gateway-2 misses the rollback that discards its owner."""
    start_writer(cluster, "O").quit_process()
    chain = save_head_image(cluster)
    other_vm = cluster.start_vm("v", "gateway-2")
    cluster.kill(*CONFIG_NODES)
    other_vm.write_block("N")
    cluster.kill("gateway-2")
    other_vm.kill_process()
    resume_from_image(cluster, chain)
    machine = assert_new_vm_writes(cluster)
    cluster.start(*chain, *["gateway-2"] * has_old_gateway)
    if not has_old_gateway:
        wait_until(lambda: "is not a gateway" in cluster.run_process(
            "gateway", "remove", "gateway-2").stderr, "gateway-2 is removed")
    cluster.wait_until_healthy()
    assert_owner_unaffected(machine, "M")


@pytest.mark.parametrize("is_other_gateway_down", [False, True])
def test_owner_continues_after_a_power_loss_that_discards_nothing(cluster, is_other_gateway_down):
    owner = start_writer(cluster, "N")
    reader = start_reader(cluster, gateway="gateway-2")
    chain = cluster.get_chain("v")
    cluster.kill(*chain, *["gateway-2"] * is_other_gateway_down)
    cluster.get_store_path(chain[-1]).unlink()
    cluster.start(*chain)
    assert owner.read_character(IO_TIMEOUT) == "N"
    assert_owner_unaffected(owner)
    cluster.start("gateway-2")
    assert_only_owner_writes(reader, owner)
