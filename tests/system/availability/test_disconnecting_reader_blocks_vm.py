"""A reader that stops while it disconnects blocks no later connection to its volume."""
import nbd
import pytest

from harness import IO_TIMEOUT, parse_qemu_arguments


@pytest.mark.parametrize("is_disconnecting", [True, False], ids=["trigger", "control"])
def test_vm_reads_beside_stopped_reader(cluster, is_disconnecting):
    """The reader requests 8 MiB and does not read the reply, like a suspended process."""
    cluster.run_command("volume", "create", "v", "--size", "16M")
    options = parse_qemu_arguments(cluster.get_qemu_arguments("v"))[1]
    reader = nbd.NBD()
    reader.set_export_name(options["export"])
    reader.connect_unix(options["server"]["path"])
    reader.aio_pread(nbd.Buffer(8 << 20), 0)
    if is_disconnecting:
        reader.aio_disconnect(0)  # libnbd sends NBD_CMD_DISC and shuts down its sending side.
    machine = cluster.start_vm("v")
    assert machine.read_character() == "\0", f"the read has no reply after {IO_TIMEOUT} s"
