"""`volume delete` without `--force` deletes a volume that a client owns and writes.

Promise (docs/cli.md): `volume delete` needs `--force` with a client or owner, a possible client on
an unreachable gateway, or members that have not reported.

The config service loses its route to one gateway and to the head of a chain, as if they shared a
host. The chain keeps working, as promised. A client starts on that gateway and overwrites a block.
The deletion succeeds, although the two reachable members know the owner. In the control the server
without a route is the tail, and the deletion is refused.

Cause: only the head reports a change of the owner (`OwnershipHandler::append_tag`), and the other
members report only changes of their used space. `is_owner_known` (src/config/chains/attachments.cc)
nevertheless trusts the leader's cached owner if any member is reachable, and asks none.
"""
import time

import pytest

from harness import require_condition
from metadata_support import fill_volume, require_server_count
from packet_filter import list_hosts, start_partition

USAGE_REPORT_INTERVAL = 5


@pytest.mark.open_bug("head")
@pytest.mark.parametrize("member_index", [0, -1], ids=["head", "control_tail"])
def test_delete_needs_force_while_a_client_writes(cluster, member_index):
    cluster.run_command("volume", "create", "v", "--size", "4M")
    arguments = cluster.get_qemu_arguments("v")
    fill_volume(cluster, "v", "A")
    time.sleep(USAGE_REPORT_INTERVAL + 2)
    member = cluster.get_chain("v")[member_index]

    start_partition(list_hosts(cluster, "config"), list_hosts(cluster, "gateway-1", member))
    require_server_count(cluster, 2)
    machine = cluster.start_qemu(arguments)
    machine.write_block("B")
    time.sleep(2 * USAGE_REPORT_INTERVAL)
    machine.write_block("C")
    require_condition(member in cluster.get_chain("v"), f"{member} has left the chain")

    assert not cluster.try_command("volume", "delete", "v"), "v has a writing client"
