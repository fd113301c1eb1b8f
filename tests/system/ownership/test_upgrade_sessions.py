"""Sessions that the previous release left in a chain, after an upgrade with all nodes stopped.

Each control case runs the same steps without the trigger.
"""
import subprocess
import time

import pytest

from harness import (CATENA_BINARY, CATENA_PREVIOUS_BINARY, COMMAND_TIMEOUT, require_condition,
                     wait_until)

FIRST_BINARIES = {"upgrade": CATENA_PREVIOUS_BINARY, "control_restart": CATENA_BINARY}


def create_tenant_volume(cluster):
    """Creates volume v and a certificate of its tenant. Returns the certificate's directory."""
    tls_directory = cluster.directory / "tls"
    cluster.run_command("tenant", "create", "acme")
    cluster.run_command("volume", "create", "v", "--size", "8M", "--tenant", "acme")
    cluster.run_command("credential", "create", "acme-host", "--tenant", "acme")
    cluster.run_command("tenant", "certificate", "acme-host", "--dir", tls_directory)
    return tls_directory


def run_nbdinfo(cluster, tls_directory):
    """Opens volume v over TLS on gateway-1, writes nothing, and disconnects."""
    address = cluster.get_node("gateway-1")["nbd_tls_address"]
    result = subprocess.run(["nbdinfo", f"nbds://{address}/v?tls-certificates={tls_directory}"],
                            capture_output=True, timeout=COMMAND_TIMEOUT)
    require_condition(result.returncode == 0, f"command failed: {result}")
    time.sleep(1)  # The gateway closes the session asynchronously.


@pytest.mark.parametrize("transport", ["unix_socket", "tls"])
@pytest.mark.parametrize("history, has_reader", [
    ("upgrade", True), ("upgrade", False), ("control_restart", True)],
    ids=["upgrade_and_reader", "control_without_reader", "control_without_upgrade"])
def test_fence_survives_upgrade(start_cluster, history, has_reader, transport):
    """The session of a fenced VM outlasts another TLS client of its gateway."""
    cluster = start_cluster(binary=FIRST_BINARIES[history])
    tls_directory = create_tenant_volume(cluster)
    options = ["--tls-dir", tls_directory] if transport == "tls" else []
    fenced_machine = cluster.start_vm("v", "gateway-1", *options)
    fenced_machine.write_block("A")
    live_machine = cluster.start_vm("v", "gateway-2", *options)
    live_machine.write_block("B")
    require_condition(not fenced_machine.try_write("X"), "the first VM is not fenced")

    cluster.restart_with_binary(CATENA_BINARY)
    live_machine.write_block("C")
    if has_reader:
        run_nbdinfo(cluster, tls_directory)

    result = {"is_fenced_write_acknowledged": fenced_machine.try_write("Z"),
              "block_0": live_machine.read_character(),
              "is_live_write_acknowledged": live_machine.try_write("D")}
    assert result == {"is_fenced_write_acknowledged": False, "block_0": "C",
                      "is_live_write_acknowledged": True}


@pytest.mark.parametrize("history", FIRST_BINARIES)
def test_new_tls_machine_writes_after_upgrade(start_cluster, history):
    """A VM was killed on gateway-1, and later ran and quit on gateway-2. After the upgrade, a new
    TLS client of gateway-1 can write despite the fenced session."""
    cluster = start_cluster(binary=FIRST_BINARIES[history])
    tls_directory = create_tenant_volume(cluster)
    killed_machine = cluster.start_vm("v", "gateway-1", "--tls-dir", tls_directory)
    killed_machine.write_block("A")
    killed_machine.kill_process()
    second_machine = cluster.start_vm("v", "gateway-2", "--tls-dir", tls_directory)
    second_machine.write_block("B")
    second_machine.quit_process()
    time.sleep(1)

    cluster.restart_with_binary(CATENA_BINARY)
    new_machine = cluster.start_vm("v", "gateway-1", "--tls-dir", tls_directory)
    assert new_machine.try_write("C"), f"the only client cannot write: {new_machine.output!r}"


@pytest.mark.parametrize("gateway", ["gateway-1", "gateway-2"],
                         ids=["same_gateway", "control_other_gateway"])
def test_attach_ends_attachment_of_killed_client(start_cluster, gateway):
    """`volume attach` also ends the old session of the named gateway."""
    cluster = start_cluster(binary=CATENA_PREVIOUS_BINARY)
    cluster.run_command("volume", "create", "v", "--size", "8M")
    machine = cluster.start_vm("v", "gateway-1")
    machine.write_block("A")
    machine.kill_process()
    cluster.restart_with_binary(CATENA_BINARY)

    cluster.run_command("volume", "attach", "v", gateway)
    is_detached = wait_until(
        lambda: not cluster.run_json("volume", "show", "v")["attached_gateways"], 15)
    assert is_detached, "volume v has no client, but counts as attached after `volume attach`"


@pytest.mark.parametrize("history", FIRST_BINARIES)
def test_machine_reads_read_only_volume_after_upgrade(start_cluster, history):
    """If the volume is read-only when its VM reconnects, the export must still be writable, or
    QEMU reconnects without end."""
    cluster = start_cluster(binary=FIRST_BINARIES[history])
    cluster.run_command("volume", "create", "v", "--size", "8M")
    machine = cluster.start_vm("v")
    machine.write_block("A")
    cluster.run_command("volume", "update", "v", "--read-only")
    require_condition(machine.read_character() == "A", "no read before the upgrade")

    cluster.restart_with_binary(CATENA_BINARY)
    assert machine.read_character(timeout=40) == "A"
