"""The precautions for anonymous clients fence neither a migration target nor the only writer."""
import time

import pytest

from fencing_support import PausedQemu, create_tls_volume, restart_gateway
from harness import require_condition, wait_until


def start_source(cluster, arguments, history):
    """Returns a writer. The next client with `arguments` may be an earlier one that returns."""
    source = PausedQemu(cluster, arguments)
    source.write_block("A")
    if history == "gateway_restart":
        restart_gateway(cluster)
        source.write_block("B")
        return source
    successor = PausedQemu(cluster, cluster.get_qemu_arguments("v", "gateway-2"))
    successor.write_block("B")
    source.process.kill()
    time.sleep(1)
    return successor


@pytest.fixture
def arguments(cluster):
    return cluster.get_qemu_arguments("v", "gateway-1", *create_tls_volume(cluster)["host"])


@pytest.mark.parametrize("history", ["gateway_restart", "killed_predecessor"])
def test_migration_target_writes(cluster, arguments, history):
    source = start_source(cluster, arguments, history)
    uri = f"unix:{cluster.directory}/migration"
    target = PausedQemu(cluster, [*arguments, "-incoming", uri])
    source.call_monitor("migrate", {"uri": uri})
    require_condition(
        wait_until(lambda: target.call_monitor("query-status", {})["status"] != "inmigrate", 60),
        "the migration did not complete")
    target.write_block("C")
    assert cluster.connect_client("v").read_data(0)[:1] == b"C"


def test_new_client_writes_without_reading_partition_table(cluster, arguments):
    start_source(cluster, arguments, "gateway_restart")
    assert cluster.start_qemu(arguments).try_write("C")


def test_vm_does_not_resume_session_of_later_reader(cluster, arguments):
    machine = start_source(cluster, arguments, "gateway_restart")
    cluster.start_qemu(arguments)
    time.sleep(2)
    restart_gateway(cluster)
    machine.write_block("C")
    assert cluster.connect_client("v").read_data(0)[:1] == b"C"
