"""The rightful writer of a volume must still write after a return to an older disk."""
import time

import nbd
import pytest

from fencing_support import create_tls_volume
from harness import CONFIG_NODES, HEAL_TIMEOUT, require_condition, wait_until
from test_rollback_removes_fence import copy_store, try_write


def save_head_image(cluster):
    head, *_ = chain = cluster.get_chain("v")
    time.sleep(1.5)
    copy_store(cluster.get_store_path(head), cluster.directory / "old-store")
    return chain


def resume_from_image(cluster, chain):
    head = chain[0]
    cluster.kill(*chain)
    copy_store(cluster.directory / "old-store", cluster.get_store_path(head))
    cluster.start(head)
    time.sleep(3)
    require_condition(wait_until(lambda: cluster.try_command("volume", "confirm", "v", head),
                                 HEAL_TIMEOUT), "volume confirm is refused")


@pytest.mark.parametrize("case", ["tls_restart", "attach", "control_tls", "control_local_restart",
                                  "control_unwritten"])
def test_only_vm_writes_after_confirm(start_cluster, case):
    """A disk image is saved. The only VM is then restarted, or named by `volume attach`."""
    cluster = start_cluster(server_count=5)
    tls_options = create_tls_volume(cluster)["host"]
    options = tls_options if "tls" in case else ()
    machine = cluster.start_vm("v", "gateway-1", *options)
    machine.write_block("O")
    chain = save_head_image(cluster)
    if case.endswith(("restart", "unwritten")):
        machine.quit_process()
        time.sleep(1)
        machine = cluster.start_vm("v", "gateway-1", *options)
    elif case == "attach":
        cluster.run_command("volume", "attach", "v", "gateway-1")
    if case != "control_unwritten":
        machine.write_block("N")
    time.sleep(4)

    resume_from_image(cluster, chain)
    require_condition(machine.read_character() == "O", "the volume did not resume from the image")
    assert machine.try_write("M"), f"output={machine.output!r}"


def test_reopened_disk_writes_after_confirm(start_cluster):
    """One local process closes the volume and opens it again after the image was saved."""
    cluster = start_cluster(server_count=5)
    cluster.run_command("volume", "create", "v", "--size", "4M")
    client = cluster.connect_client("v")
    client.write_blocks("O", 0, 1)
    chain = save_head_image(cluster)
    client.close_connection()
    time.sleep(1)
    client = cluster.connect_client("v")
    client.write_blocks("N", 0, 1)
    time.sleep(4)
    resume_from_image(cluster, chain)
    require_condition(client.read_data(0) is not None, "the volume did not resume")
    assert try_write(client, "M")


@pytest.mark.parametrize("has_rollback", [True, False], ids=["trigger", "control"])
@pytest.mark.parametrize("later_client", ["writer", "reader"])
def test_order_of_unwritten_vm(start_cluster, later_client, has_rollback):
    """A VM connects after the image, and does not write. Another connects after the rollback."""
    cluster = start_cluster(server_count=5)
    cluster.run_command("volume", "create", "v", "--size", "4M")
    first_vm = cluster.start_vm("v")
    first_vm.write_block("O")
    first_vm.quit_process()
    chain = save_head_image(cluster)
    for _ in range(2 if later_client == "writer" else 0):
        reader = cluster.start_vm("v")
        reader.read_character()
        time.sleep(0.5)
        reader.quit_process()
    older_vm = cluster.start_vm("v")
    older_vm.read_character()
    time.sleep(3)
    if has_rollback:
        resume_from_image(cluster, chain)
    require_condition(older_vm.read_character() == "O", "the volume did not resume")
    time.sleep(3)
    later_vm = cluster.start_vm("v", "gateway-2")
    later_vm.read_character()
    time.sleep(1)
    if later_client == "reader":
        assert older_vm.try_write("X"), f"output={older_vm.output!r}"
        return
    later_vm.write_block("N")
    time.sleep(2)
    results = older_vm.try_write("X"), later_vm.read_character(), later_vm.try_write("M")
    assert results == (False, "N", True), f"results={results}"


@pytest.mark.parametrize("has_old_gateway", [True, False], ids=["trigger", "control"])
@pytest.mark.parametrize("writer", ["attached_vm", "restarted_vm"])
def test_discarded_generation_fences_nobody(start_cluster, writer, has_old_gateway):
    """gateway-2 misses the rollback that discards its writer. A second confirm loses nothing."""
    cluster = start_cluster(server_count=5)
    cluster.run_command("volume", "create", "v", "--size", "4M")
    machine = cluster.start_vm("v")
    machine.write_block("O")
    chain = save_head_image(cluster)
    for _ in range(3):
        reader = cluster.start_vm("v")
        time.sleep(0.5)
        reader.quit_process()
    other_vm = cluster.start_vm("v", "gateway-2")
    cluster.kill(*CONFIG_NODES)
    other_vm.write_block("N")
    time.sleep(1)
    cluster.kill("gateway-2", *chain)
    other_vm.kill_process()
    cluster.start(*CONFIG_NODES)
    resume_from_image(cluster, chain)
    if writer == "attached_vm":
        cluster.run_command("volume", "attach", "v", "gateway-1")
    else:
        machine.quit_process()
        machine = cluster.start_vm("v")
    machine.write_block("A")
    cluster.start(*chain, *["gateway-2"] * has_old_gateway)
    if not has_old_gateway:
        require_condition(wait_until(lambda: cluster.try_command("gateway", "remove", "gateway-2"),
                                     15), "gateway remove is refused")
    cluster.wait_for_health(15)
    machine.write_block("B")
    resume_from_image(cluster, save_head_image(cluster))
    require_condition(machine.read_character() == "B", "the second confirm lost a write")
    assert machine.try_write("C"), f"output={machine.output!r}"


def test_only_vm_writes_without_a_command_once_missing_gateway_returns(start_cluster):
    """gateway-2 has had only a reader, so nothing has fenced the VM."""
    cluster = start_cluster(server_count=5)
    cluster.run_command("volume", "create", "v", "--size", "4M")
    machine = cluster.start_vm("v")
    machine.write_block("O")
    chain = save_head_image(cluster)
    cluster.start_vm("v", "gateway-2").read_character()
    cluster.kill("gateway-2")
    resume_from_image(cluster, chain)
    machine.start_write("A")
    time.sleep(2)
    cluster.start("gateway-2")
    assert machine.wait_for_write(HEAL_TIMEOUT), f"output={machine.output!r}"
    assert machine.read_character() == "A"


@pytest.mark.parametrize("resolution", ["start", "attach", "remove"])
def test_earlier_client_waits_for_missing_gateway(start_cluster, resolution):
    """Only gateway-2 knows of the fence, and it is down when the fenced client writes."""
    cluster = start_cluster(server_count=5)
    cluster.run_command("volume", "create", "v", "--size", "4M")
    old_client = cluster.connect_client("v")
    old_client.write_blocks("O", 0, 1)
    chain = save_head_image(cluster)
    live_vm = cluster.start_vm("v", "gateway-2")
    cluster.kill(*CONFIG_NODES)
    live_vm.write_block("N")
    time.sleep(1)
    cluster.kill("gateway-2", *chain)
    cluster.start(*CONFIG_NODES)
    resume_from_image(cluster, chain)
    assert not try_write(old_client, "X")
    assert old_client.read_data(0).startswith(b"O")
    assert wait_until(lambda: any(problem["kind"] == "fence_unknown"
                                  for problem in cluster.run_json("status")["problems"]), 10)
    if resolution == "start":
        cluster.start("gateway-2")
        with pytest.raises(nbd.Error, match="EPERM"):
            old_client.write_blocks("X", 0, 1)
        assert (live_vm.read_character(), live_vm.try_write("M")) == ("O", True)
        return
    cluster.run_command(*(("volume", "attach", "v", "gateway-1") if resolution == "attach" else
                          ("gateway", "remove", "gateway-2")))
    assert try_write(old_client, "Y")


def test_earlier_client_waits_for_missing_gateway_without_a_confirm(start_cluster):
    """Two members return on copies of their disks and the third is blank, so no operator acts."""
    cluster = start_cluster(server_count=5)
    cluster.run_command("volume", "create", "v", "--size", "4M")
    old_client = cluster.connect_client("v")
    old_client.write_blocks("O", 0, 1)
    live_vm = cluster.start_vm("v", "gateway-2")
    require_condition(wait_until(
        lambda: len(cluster.run_json("volume", "show", "v")["attached_gateways"]) == 2, 30),
        "the live VM is not attached")
    time.sleep(1.5)
    *copied_servers, blank_server = chain = cluster.get_chain("v")
    cluster.kill(*CONFIG_NODES)
    for server in copied_servers:
        copy_store(cluster.get_store_path(server), cluster.directory / f"{server}-store")
    live_vm.write_block("N")
    time.sleep(1)
    cluster.kill("gateway-2", *chain)
    for server in copied_servers:
        copy_store(cluster.directory / f"{server}-store", cluster.get_store_path(server))
    cluster.get_store_path(blank_server).unlink()
    cluster.start(*chain, *CONFIG_NODES)
    require_condition(old_client.read_data(0), "the volume did not resume")
    assert not try_write(old_client, "X")
    cluster.start("gateway-2")
    with pytest.raises(nbd.Error, match="EPERM"):
        old_client.write_blocks("X", 0, 1)
    assert live_vm.try_write("M")


@pytest.mark.parametrize("has_attach", [True, False], ids=["trigger", "control"])
def test_vm_started_after_image_writes(start_cluster, has_attach):
    """The image has no session of the only VM, which `volume attach` has named."""
    cluster = start_cluster(server_count=5)
    cluster.run_command("volume", "create", "v", "--size", "4M")
    first_vm = cluster.start_vm("v")
    first_vm.write_block("O")
    chain = save_head_image(cluster)
    first_vm.quit_process()
    machine = cluster.start_vm("v", "gateway-2")
    time.sleep(1)
    if has_attach:
        cluster.run_command("volume", "attach", "v", "gateway-2")
    machine.write_block("N")
    time.sleep(4)
    resume_from_image(cluster, chain)
    require_condition(machine.read_character() == "O", "the volume did not resume")
    assert machine.try_write("M"), f"output={machine.output!r}"
