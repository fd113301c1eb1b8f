"""The reader of a deleted snapshot or volume gets EIO, also if a clone keeps the snapshot."""
import pytest

from clone_support import PARENT_BLOCK, create_parent, read_first_block
from harness import HELD_REQUEST_TIMEOUT, IO_TIMEOUT, NbdClient, require_condition, wait_until

DELETIONS = {"volume": ["volume", "delete", "parent", "--force"],
             "snapshot": ["snapshot", "delete", "parent@base"]}


@pytest.mark.parametrize("has_clone", [True, False], ids=["clone", "control"])
@pytest.mark.parametrize("deletion", DELETIONS)
def test_reader_gets_an_error_after_the_deletion(cluster, deletion, has_clone):
    create_parent(cluster)
    if has_clone:
        cluster.run_command("volume", "clone", "parent@base", "clone")
    arguments = cluster.get_qemu_arguments("parent")
    pinned_name = cluster.get_pinned_name("parent")
    reader = NbdClient([argument.replace(pinned_name, "parent@base") for argument in arguments])
    cluster.exit_stack.callback(reader.close_connection)
    require_condition(reader.handle.is_read_only() and reader.read_data(0) == PARENT_BLOCK,
                      "cannot read the snapshot")

    cluster.run_command(*DELETIONS[deletion])
    assert wait_until(lambda: read_first_block(reader, IO_TIMEOUT) == "EIO", HELD_REQUEST_TIMEOUT)
