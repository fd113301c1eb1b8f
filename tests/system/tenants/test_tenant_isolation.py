"""Credentials and tenant isolation on a gateway that does not reach the config service."""
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import (CONFIG_NODES, HELD_REQUEST_TIMEOUT, IO_TIMEOUT, make_block,
                     parse_qemu_arguments, require_condition, wait_until)
from packet_filter import add_filter_rules, end_partition, list_hosts, start_partition

CREDENTIALS_PER_TENANT = 64
RELAYED_REVOCATION_COUNT = 1024


def create_tls_volume(cluster, name):
    """Creates a tenant, a credential and a volume of that name. Returns the `qemu-args` options."""
    key_path = cluster.directory / f"tls-{name}" / "keys.psk"
    key_path.parent.mkdir()
    cluster.run_command("tenant", "create", name)
    cluster.run_command("credential", "create", name, "--tenant", name, "--psk-file", key_path)
    cluster.run_command("volume", "create", name, "--size", "1M", "--tenant", name)
    return "--tls-dir", key_path.parent, "--psk-identity", name


def start_tls_vm(cluster, name):
    machine = cluster.start_vm(name, "gateway-1", *create_tls_volume(cluster, name))
    machine.write_block("a")
    return machine


def list_problem_kinds(cluster):
    return [problem["kind"] for problem in cluster.run_json("status")["problems"]]


def wait_for_denial(machine):
    return wait_until(lambda: not machine.try_write("b", HELD_REQUEST_TIMEOUT), IO_TIMEOUT / 2)


@pytest.mark.parametrize("is_pinned", [False, True], ids=["plain", "pinned"])
def test_other_tenants_volume_looks_nonexistent_in_a_config_outage(cluster, is_pinned):
    arguments = cluster.get_qemu_arguments("own", "gateway-1", *create_tls_volume(cluster, "own"))
    own_export = parse_qemu_arguments(arguments)[1]["export"]
    cluster.run_command("volume", "create", "other", "--size", "1M")
    cluster.start_vm("other").write_block("a")
    pinned_export = parse_qemu_arguments(cluster.get_qemu_arguments("other"))[1]["export"]
    other_export = pinned_export if is_pinned else "other"
    cluster.kill(*CONFIG_NODES)

    def get_refusal(export):
        machine = cluster.start_qemu([item.replace(own_export, export) for item in arguments])
        return machine.output.split(f"volume '{export}'")[1]

    assert get_refusal(other_export) == get_refusal(other_export.replace("other", "missing"))


def test_client_waits_until_a_started_gateway_has_the_credentials(cluster):
    arguments = cluster.get_qemu_arguments("v", "gateway-1", *create_tls_volume(cluster, "v"))
    start_partition(list_hosts(cluster, "gateway-1"), list_hosts(cluster, "config"))
    cluster.stop("gateway-1")
    cluster.start("gateway-1")
    timer = threading.Timer(1, end_partition)
    timer.start()
    machine = cluster.start_qemu(arguments)
    timer.join()
    assert machine.try_write("a"), machine.output


def test_tls_vm_continues_after_a_gateway_restart_in_a_config_outage(cluster):
    machine = start_tls_vm(cluster, "v")
    cluster.kill(*CONFIG_NODES)
    cluster.stop("gateway-1")
    cluster.start("gateway-1")
    assert machine.try_write("b")


def test_gateway_that_missed_more_revocations_than_are_relayed_denies_them(cluster):
    revoked_vm, valid_vm = start_tls_vm(cluster, "revoked"), start_tls_vm(cluster, "valid")
    gateway_hosts = list_hosts(cluster, "gateway-1")
    start_partition(gateway_hosts, list_hosts(cluster, "config", "storage"))
    cluster.run_command("credential", "revoke", "revoked", "--force")

    def revoke_new_credentials(tenant):
        cluster.run_command("tenant", "create", tenant)
        for index in range(CREDENTIALS_PER_TENANT):
            cluster.run_command("credential", "create", f"{tenant}-{index}", "--tenant", tenant)
        cluster.run_command("tenant", "delete", tenant)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(revoke_new_credentials,
                          range(RELAYED_REVOCATION_COUNT // CREDENTIALS_PER_TENANT + 1)))
    cluster.pause("gateway-1")
    end_partition()
    start_partition(gateway_hosts, list_hosts(cluster, "config"))
    cluster.resume("gateway-1")
    assert wait_for_denial(revoked_vm)
    end_partition()
    assert valid_vm.try_write("c")


@pytest.mark.open_bug
def test_revocation_applies_without_an_informed_server(cluster):
    """The gateway and the servers are cut off when the credential is revoked."""
    machine = start_tls_vm(cluster, "revoked")
    start_partition(list_hosts(cluster, "gateway-1", "storage"), list_hosts(cluster, "config"))
    cluster.try_command("credential", "revoke", "revoked", "--force")
    assert wait_for_denial(machine)


def test_revocation_succeeds_only_once_it_is_in_force(cluster):
    machine = start_tls_vm(cluster, "revoked")
    start_partition(list_hosts(cluster, "gateway-1", "storage"), list_hosts(cluster, "config"))
    result = cluster.run_process("credential", "revoke", "revoked", "--force")
    assert result.returncode == 1 and "gateway-1 may still accept" in result.stderr
    end_partition()
    assert wait_until(lambda: cluster.try_command("credential", "revoke", "revoked"), IO_TIMEOUT)
    assert wait_for_denial(machine)


def test_revocation_succeeds_while_a_gateway_and_a_server_are_down(cluster):
    create_tls_volume(cluster, "revoked")
    cluster.wait_for_health()
    cluster.kill("gateway-2", "storage-3")
    assert cluster.try_command("credential", "revoke", "revoked", "--force")


def test_no_write_passes_when_a_gateway_returns_after_a_revocation(cluster):
    """The gateway's requests reach the servers before their revocation reaches it. Dropping only
    the segments with data that it receives prolongs that moment."""
    machine = start_tls_vm(cluster, "revoked")
    reader = cluster.connect_client("revoked", "gateway-2")
    require_condition(reader.read_data(0) == make_block("a"), "the reader fails")
    [gateway] = list_hosts(cluster, "gateway-1")
    start_partition([gateway], list_hosts(cluster, "config"))
    add_filter_rules(*(f"ip saddr {server} ip daddr {gateway} tcp flags & psh == psh drop"
                       for server in list_hosts(cluster, "storage")))
    cluster.run_command("credential", "revoke", "revoked", "--force")
    machine.start_write("x")
    assert not wait_until(lambda: reader.read_data(0) == make_block("x"), 5)
    end_partition()
    assert wait_until(lambda: "credential_revoked" in list_problem_kinds(cluster), IO_TIMEOUT)
    assert reader.read_data(0) == make_block("a")


def test_revocation_succeeds_while_a_gateway_or_a_server_is_down(cluster):
    for node in ("gateway-2", "storage-3"):
        create_tls_volume(cluster, node)
        cluster.wait_for_health()
        cluster.kill(node)
        assert cluster.try_command("credential", "revoke", node)
        cluster.start(node)
