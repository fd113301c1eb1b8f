"""A TLS client that only reads does not fence a later VM with its credential and address."""

import pytest

from fencing_support import create_tls_volume, restart_gateway
from harness import require_condition


@pytest.mark.parametrize("reader_identity", ["host", "backup"], ids=["trigger", "control"])
def test_restarted_vm_writes_while_reader_is_connected(cluster, reader_identity):
    """No fault: a reader connects, a VM starts, writes and quits, and the VM starts again."""
    options = create_tls_volume(cluster)
    reader = cluster.start_vm("v", "gateway-1", *options[reader_identity])
    require_condition(reader.read_character() == "\0", "the reader cannot read")
    first_vm = cluster.start_vm("v", "gateway-1", *options["host"])
    first_vm.write_block("A")
    first_vm.quit_process()
    second_vm = cluster.start_vm("v", "gateway-1", *options["host"])
    assert second_vm.try_write("B"), f"the only writer cannot write: output={second_vm.output!r}"


@pytest.mark.parametrize("has_reader", [True, False], ids=["trigger", "control"])
def test_restarted_vm_writes_after_reader_connected_during_gateway_restart(cluster, has_reader):
    """A reader connects after a gateway restart, before the idle VM has reconnected. Every client
    then ends with NBD_CMD_DISC, and the VM starts again."""
    options = create_tls_volume(cluster)["host"]
    first_vm = cluster.start_vm("v", "gateway-1", *options)
    first_vm.write_block("A")
    restart_gateway(cluster)
    if has_reader:
        reader = cluster.start_vm("v", "gateway-1", *options)
        require_condition(reader.read_character() == "A", "the reader cannot read")
    first_vm.write_block("B")
    if has_reader:
        reader.quit_process()
    first_vm.write_block("C")
    first_vm.quit_process()
    second_vm = cluster.start_vm("v", "gateway-1", *options)
    assert second_vm.try_write("D"), f"the only client cannot write: output={second_vm.output!r}"


@pytest.mark.parametrize("reader_identity", ["host", "backup"], ids=["trigger", "control"])
def test_attach_selects_newest_client(cluster, reader_identity):
    """`volume attach` must select the VM, not the older reader."""
    options = create_tls_volume(cluster)
    reader = cluster.start_vm("v", "gateway-1", *options[reader_identity])
    require_condition(reader.read_character() == "\0", "the reader cannot read")
    first_vm = cluster.start_vm("v", "gateway-2", *options["host"])
    first_vm.write_block("A")
    second_vm = cluster.start_vm("v", "gateway-1", *options["host"])
    second_vm.try_write("B")
    cluster.run_command("volume", "attach", "v", "gateway-1")
    assert second_vm.try_write("C"), f"the newest client cannot write: output={second_vm.output!r}"
