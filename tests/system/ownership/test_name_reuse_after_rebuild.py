"""A client of a deleted volume must not reach the next one after all records of it are lost."""
import re
import time

import pytest

from fencing_support import create_tls_volume, restart_gateway
from harness import NbdClient, make_block, require_condition, wait_until
from metadata_support import rebuild_metadata_store, replace_metadata_store, save_metadata_store


def get_plain_arguments(cluster, *options):
    return [re.sub('"export":"[^"]+"', '"export":"v"', argument)
            for argument in cluster.get_qemu_arguments("v", "gateway-1", *options)]


def test_process_that_started_the_cluster_opens_a_plain_name_after_a_rebuild(cluster):
    cluster.run_command("volume", "create", "other", "--size", "8M")
    replace_metadata_store(cluster, is_restored=False)
    time.sleep(5)  # Every server registers.
    rebuild_metadata_store(cluster)
    cluster.run_command("volume", "create", "v", "--size", "8M")
    assert NbdClient(get_plain_arguments(cluster)).read_data(0) == make_block("\0")


def test_vm_does_not_reach_reused_name_if_the_clients_file_is_lost_first(cluster):
    cluster.run_command("volume", "create", "v", "--size", "8M")
    machine = cluster.start_qemu(get_plain_arguments(cluster))
    machine.write_block("A")
    cluster.run_command("volume", "delete", "v", "--force")
    time.sleep(2)
    restart_gateway(cluster, loses_clients_file=True)
    cluster.run_command("volume", "create", "other", "--size", "8M")
    replace_metadata_store(cluster, is_restored=False)
    time.sleep(5)  # Every server registers.
    rebuild_metadata_store(cluster)
    cluster.run_command("volume", "create", "v", "--size", "8M")
    assert not machine.try_write("X")
    assert cluster.start_qemu(get_plain_arguments(cluster)).try_write("B")


@pytest.mark.parametrize(("client", "loss"), [("local", "file"), ("remote", "file"),
                                              ("remote", "directory")])
@pytest.mark.open_bug("remote-directory")
def test_vm_does_not_reach_name_that_is_reused_after_a_rebuild(cluster, client, loss):
    """The remote client's credential survives in a backup of the store."""
    tls_options = create_tls_volume(cluster)["host"]
    options = tls_options if client == "remote" else ()
    save_metadata_store(cluster)
    plain_arguments = get_plain_arguments(cluster, *options)
    machine = cluster.start_qemu(plain_arguments)
    machine.write_block("A")
    cluster.run_command("volume", "delete", "v", "--force")
    time.sleep(2)
    replace_metadata_store(cluster, is_restored=client == "remote")
    time.sleep(5)  # Every server registers.
    rebuild_metadata_store(cluster)
    if client == "remote":
        cluster.run_command("credential", "resume", "--all")
    else:
        cluster.run_command("tenant", "create", "acme")
    if loss == "directory":
        (cluster.directory / "data/gateway-1/clients.created").unlink()
    restart_gateway(cluster, loses_clients_file=True)
    cluster.run_command("volume", "create", "v", "--size", "16M", "--tenant", "acme")
    assert not machine.try_write("X")
    # A new remote client of the plain name would send the same bytes as the old one.
    new_machine = (cluster.start_qemu(plain_arguments) if client == "local" else
                   cluster.start_vm("v", "gateway-1", *options))
    assert new_machine.try_write("B")


def test_suspended_credential_keeps_its_volume_attached(cluster):
    options = create_tls_volume(cluster)["host"]
    machine = cluster.start_vm("v", "gateway-1", *options)
    machine.write_block("A")
    save_metadata_store(cluster)
    cluster.run_command("volume", "create", "other", "--size", "8M")
    replace_metadata_store(cluster, is_restored=True)
    time.sleep(5)  # Every server registers.
    rebuild_metadata_store(cluster)
    require_condition(
        wait_until(lambda: cluster.get_metric("gateway-1", "gateway_connections") == 0, 30),
        "the connection is not closed")
    time.sleep(3)
    assert "is attached on gateway-1" in cluster.run_process("volume", "delete", "v").stderr
    cluster.run_command("credential", "resume", "--all")
    assert machine.try_write("B")
