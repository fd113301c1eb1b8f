"""A client of a deleted volume never reaches the next volume of that name."""
import contextlib

import nbd
import pytest

from cluster import run_program, wait_until
from harness import NbdClient, make_block
from metadata_support import (rebuild_metadata_store, replace_metadata_store, require_server_count,
                              save_metadata_store)
from ownership_support import (LOCAL_LISTENERS, assert_owner_unaffected, create_volume, get_address,
                               get_arguments, isolate_gateway, make_server, remove_gateway_state,
                               restart_gateway, start_writer, wait_until_attached,
                               wait_until_serving)
from packet_filter import end_partition
from socket_proxy import SocketProxy


def assert_requests_fail(machine):
    assert machine.read_character() is None and "Input/output error" in machine.output
    assert not machine.try_write("X") and "Input/output error" in machine.output


def assert_new_volume_is_unreachable(cluster, old_vm, new_vm):
    for _ in range(2):
        assert_requests_fail(old_vm)
        restart_gateway(cluster)
    assert_owner_unaffected(new_vm)


def lose_metadata(cluster, is_restored=False):
    replace_metadata_store(cluster, is_restored)
    require_server_count(cluster, 3)
    rebuild_metadata_store(cluster)


def delete_volume(cluster):
    cluster.run_command("volume", "delete", "v", "--force")
    wait_until(lambda: cluster.get_status()["space"]["used_bytes"] == 0, "the replicas are deleted")


@pytest.mark.parametrize(("listener", "is_pinned"), [
    *((listener, is_pinned) for listener in LOCAL_LISTENERS for is_pinned in (True, False)),
    ("remote_tls", True)])
def test_running_vm_never_reaches_a_reused_name(cluster, listener, is_pinned):
    create_volume(cluster)
    # The gateway keeps no record of a remote client, and refuses its negotiation.
    options = {"reconnect-delay": 1} if listener == "remote_tls" else {}
    old_vm = start_writer(cluster, "O", listener, is_pinned=is_pinned, **options)
    restart_gateway(cluster)
    cluster.run_command("volume", "delete", "v", "--force")
    cluster.run_command("tenant", "create", "other")
    create_volume(cluster, "default" if "tls" in listener else "other")
    assert_new_volume_is_unreachable(cluster, old_vm,
                                     start_writer(cluster, "N", gateway="gateway-2"))


def test_vm_that_closed_its_socket_never_reaches_a_reused_name(cluster):
    create_volume(cluster)
    proxy = cluster.exit_stack.enter_context(
        contextlib.closing(SocketProxy(get_address(cluster, "tcp"))))
    old_vm = start_writer(cluster, "O", is_pinned=False,
                          server=make_server(f"127.0.0.1:{proxy.port}"))
    proxy.close_connections()
    wait_until_attached(cluster)
    cluster.run_command("volume", "delete", "v")
    create_volume(cluster)
    assert_new_volume_is_unreachable(cluster, old_vm,
                                     start_writer(cluster, "N", gateway="gateway-2"))


@pytest.mark.parametrize("listener", LOCAL_LISTENERS)
def test_vm_that_the_gateway_forgot_never_reaches_a_reused_name(cluster, listener):
    create_volume(cluster)
    old_vm = start_writer(cluster, "O", listener, is_pinned=False, **{"reconnect-delay": 1})
    cluster.kill("gateway-1")
    remove_gateway_state(cluster)
    cluster.run_command("volume", "delete", "v", "--force")
    create_volume(cluster)
    new_vm = start_writer(cluster, "N", gateway="gateway-2")
    restart_gateway(cluster)
    assert_new_volume_is_unreachable(cluster, old_vm, new_vm)
    new_vm.quit_process()
    start_writer(cluster, "P", listener, is_pinned=False)


@pytest.mark.parametrize("listener", LOCAL_LISTENERS)
def test_new_vm_opens_the_reused_name_of_a_killed_one(cluster, listener):
    create_volume(cluster)
    start_writer(cluster, "O", listener, is_pinned=False).kill_process()
    cluster.run_command("volume", "delete", "v", "--force")
    create_volume(cluster)
    assert_owner_unaffected(cluster.start_qemu(get_arguments(cluster, listener, is_pinned=False)),
                            "\0")


def test_script_reopens_a_reused_name(cluster):
    for options in ([], ["--force"], []):
        create_volume(cluster)
        restart_gateway(cluster)
        with cluster.connect("v") as handle:
            assert handle.pread(512, 0) == bytes(512)
            handle.pwrite(b"O" * 512, 0)
        cluster.run_command("volume", "delete", "v", *options)


def test_name_of_another_tenant_opens_only_pinned_or_with_a_credential(cluster):
    cluster.run_command("tenant", "create", "other")
    for tenant in ("default", "other"):
        create_volume(cluster, tenant)
        cluster.run_command("volume", "delete", "v")
    config_nodes = cluster.get_node_ids("config")
    cluster.kill(*config_nodes)
    cluster.start(*config_nodes)
    assert cluster.wait_for_health()
    create_volume(cluster)

    pinned_name = cluster.get_pinned_name("v")
    assert pinned_name in run_program("nbdinfo", "--list", cluster.get_nbd_uri("")).stdout
    start_writer(cluster, "P").quit_process()
    refused_vm = cluster.start_qemu(get_arguments(cluster, is_pinned=False))
    assert f"open the pinned name '{pinned_name}'" in refused_vm.output
    start_writer(cluster, "T", "local_tls", is_pinned=False)


def test_gateway_that_is_cut_off_serves_no_deleted_volume_from_its_cache(cluster):
    create_volume(cluster)
    with cluster.connect("v") as handle:
        handle.pwrite(b"O" * 512, 0)
    isolate_gateway(cluster, "config")

    # The chain confirms the cached name, and tells the config service of the new owner.
    start_writer(cluster, "P").quit_process()
    with cluster.connect("v") as handle:
        handle.pwrite(b"Q" * 512, 0)
        assert "is attached on gateway-1" in cluster.run_failing("volume", "delete", "v")
    cluster.run_command("volume", "delete", "v", "--force")
    create_volume(cluster)
    with pytest.raises(nbd.Error), cluster.connect("v"):
        pass

    end_partition()
    uri = cluster.get_nbd_uri("v")
    wait_until(lambda: run_program("nbdinfo", uri, check=False).returncode == 0,
               "the gateway opens the name")
    with cluster.connect("v") as handle:
        assert handle.pread(512, 0) == bytes(512)


def test_name_is_not_reused_while_the_deleted_chain_may_work(start_cluster):
    cluster = start_cluster(server_count=6)
    create_volume(cluster)
    chain = cluster.get_chain("v")
    cluster.pause(*chain)
    cluster.run_command("volume", "delete", "v", "--force")
    assert "may still be in use" in cluster.run_failing("volume", "create", "v", "--size", "1M")
    cluster.resume(chain[1])
    create_volume(cluster)


def test_process_that_started_the_cluster_opens_a_plain_name_after_a_rebuild(cluster):
    cluster.run_command("volume", "create", "other", "--size", "8M")
    wait_until_serving(cluster)  # The store that is lost next has the age of the first volume.
    lose_metadata(cluster)
    create_volume(cluster)
    assert NbdClient(get_arguments(cluster, is_pinned=False)).read_data(0) == make_block("\0")


@pytest.mark.parametrize("file_loss", ["before_rebuild", "after_rebuild"])
def test_vm_never_reaches_a_reused_name_after_all_records_are_lost(cluster, file_loss):
    create_volume(cluster)
    old_vm = start_writer(cluster, "O", is_pinned=False, **{"reconnect-delay": 1})
    delete_volume(cluster)
    if file_loss == "before_rebuild":
        restart_gateway(cluster, loses_clients_file=True)
        cluster.run_command("volume", "create", "other", "--size", "8M")
    lose_metadata(cluster)
    if file_loss == "after_rebuild":
        restart_gateway(cluster, loses_clients_file=True)
    create_volume(cluster)
    assert_requests_fail(old_vm)
    start_writer(cluster, "B", is_pinned=False)


def test_remote_vm_never_reaches_a_reused_name_after_all_records_are_lost(cluster):
    """Its credential survives in a backup of the store."""
    create_volume(cluster)
    old_vm = start_writer(cluster, "O", "remote_tls", **{"reconnect-delay": 1})
    save_metadata_store(cluster)
    delete_volume(cluster)
    lose_metadata(cluster, is_restored=True)
    cluster.run_command("credential", "resume", "--all")
    cluster.kill("gateway-1")
    remove_gateway_state(cluster)
    restart_gateway(cluster)
    create_volume(cluster)
    assert_requests_fail(old_vm)
    start_writer(cluster, "B", "remote_tls")
