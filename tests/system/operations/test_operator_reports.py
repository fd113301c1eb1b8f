"""What operator commands accept and report."""
import time

import pytest

from harness import require_condition, wait_until
from metadata_support import (fill_volume, force_rebuild, get_status, has_problem,
                              replace_metadata_store, require_server_count, require_status,
                              save_metadata_store)


@pytest.mark.parametrize("identity", ["vm2", "vm1"], ids=["mistyped_identity", "control"])
def test_certificate_of_unknown_identity_opens_no_later_credential(cluster, identity):
    """The certificate goes to acme. globex later gets a credential `vm2` with a pre-shared key."""
    directory = cluster.directory / "tls"
    for tenant in ("acme", "globex"):
        cluster.run_command("tenant", "create", tenant)
    cluster.run_command("credential", "create", "vm1", "--tenant", "acme")
    if not cluster.try_command("tenant", "certificate", identity, "--dir", directory):
        return
    time.sleep(2)
    cluster.run_command("credential", "create", "vm2", "--tenant", "globex", "--psk-file",
                        cluster.directory / "keys.psk")
    cluster.run_command("volume", "create", "secret", "--size", "1M", "--tenant", "globex")
    time.sleep(1)
    arguments = cluster.get_qemu_arguments("secret", "gateway-1", "--tls-dir", directory)
    assert not cluster.start_qemu(arguments).try_write("a")


@pytest.mark.parametrize("state", ["on", "off"], ids=["maintenance", "control"])
def test_maintenance_misses_no_deadline(start_cluster, state):
    cluster = start_cluster(4, settings=["recovery.replace_delay=2s"])
    cluster.run_command("volume", "create", "v", "--count", 4, "--size", "1M")
    cluster.run_command("server", "maintenance", "storage-1", state)
    cluster.stop("storage-1")
    assert not wait_until(lambda: "MISSED" in cluster.run_command("status"), 40, 1), (
        cluster.run_command("status"))


def test_volume_that_a_rebuild_has_missed_is_not_reported_as_safe(start_cluster):
    cluster = start_cluster(7)
    save_metadata_store(cluster)
    cluster.run_command("volume", "create", "v", "--size", "16M")
    fill_volume(cluster, "v", "A")
    chain = cluster.get_chain("v")
    cluster.kill(*chain)
    replace_metadata_store(cluster, is_restored=True)
    require_server_count(cluster, 4)
    force_rebuild(cluster)
    cluster.start(*chain)
    require_status(cluster, lambda status: has_problem(status, "config_rolled_back"),
                   "status names the missed volume")
    assert not cluster.try_command("status", "--wait", "--timeout", "10s")
    assert get_status(cluster)["summary"]["data"].startswith("UNKNOWN")


@pytest.mark.parametrize("case", ["drained", "control_replaced"])
def test_added_server_is_filled(start_cluster, case):
    cluster = start_cluster(4, settings=["recovery.replace_delay=2s"])
    cluster.run_command("volume", "create", "v", "--count", 16, "--size", "1M")
    for index in range(16):
        with cluster.connect(f"v{index}") as handle:
            handle.pwrite(b"a" * (1 << 20), 0)
    cluster.kill("storage-1")
    if case == "drained":
        cluster.run_command("server", "drain", "storage-1")
    require_condition(cluster.wait_for_health(), "storage-1 was not replaced")
    cluster.run_command("server", "add", "--rack", "rack-5")
    assert wait_until(lambda: "storage-5" in cluster.run_command("volume", "list"), 80, 1)


def test_status_waits_for_a_gateway_with_guests(cluster):
    cluster.run_command("volume", "create", "v", "--size", "1M")
    cluster.start_vm("v").write_block("A")
    require_condition(
        wait_until(lambda: cluster.run_json("volume", "show", "v")["attached_gateways"], 30),
        "the volume is not attached")
    cluster.kill("gateway-1")
    require_condition(wait_until(lambda: "gateway_unreachable" in str(cluster.get_status()), 60),
                      "status does not name the gateway")
    assert not cluster.wait_for_health(6)
    assert cluster.try_command("status", "--wait", "--timeout", "60s", "--ignore", "gateway-1")
    cluster.start("gateway-1")
    assert cluster.wait_for_health()
