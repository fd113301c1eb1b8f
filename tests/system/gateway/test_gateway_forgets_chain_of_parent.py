"""A clone's running machine hangs after a gateway restart in an outage of the config service.

Promise: a gateway that restarts without the config service serves the volumes that had a client.

What goes wrong: a client of the clone ends, then a client of the parent ends, as after an export,
and the clone's machine starts within a minute. From then on the file `clients` lacks the parent's
chain for as long as that machine runs. After a restart without the config service, each read of an
inherited block waits until the config service returns, although all storage servers are healthy.

Cause: ClientLog::apply_entry (src/gateway_process/client_log.cc) erases a volume with its last
client unless a saved clone names it, and a compaction drops it too. VolumeClient::add_reference
(src/gateway/volume_client.cc) saves the chain only for the first reference, which the ParentReader
of the earlier client still holds.
"""
import time

import pytest

from clone_support import create_parent
from harness import CONFIG_NODES, HELD_REQUEST_TIMEOUT, require_condition

SAVE_SECONDS = 1


def read_and_quit(cluster, volume):
    machine = cluster.start_vm(volume)
    require_condition(machine.read_character() == "P", f"cannot read volume={volume}")
    machine.quit_process()
    time.sleep(SAVE_SECONDS)


@pytest.mark.open_bug("parent_read")
@pytest.mark.parametrize("is_parent_read", [True, False], ids=["parent_read", "control"])
def test_clone_is_served_after_gateway_restart_in_config_outage(cluster, is_parent_read):
    create_parent(cluster)
    cluster.run_command("volume", "clone", "parent@base", "clone")
    read_and_quit(cluster, "clone")
    if is_parent_read:
        read_and_quit(cluster, "parent")
    machine = cluster.start_vm("clone")
    require_condition(machine.read_character() == "P", "cannot read the clone")
    time.sleep(SAVE_SECONDS)

    cluster.kill(*CONFIG_NODES)
    cluster.kill("gateway-1")
    cluster.start("gateway-1")
    assert machine.read_character(2 * HELD_REQUEST_TIMEOUT) == "P"
