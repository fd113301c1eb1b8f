"""The file `clients` keeps the chain of a clone's parent, also after a client of the parent has
ended.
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
