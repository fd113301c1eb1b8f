"""`server skip` beside two recent disk copies loses acknowledged writes without a report.

Promise: an acknowledged write survives while one member keeps its disk, and a loss is reported.
Nothing reveals this one while the member is missing, so only the report is required.

What goes wrong: after a power loss, two members start on copies of their disks that no stamp
separates from the originals. `status` advises `server skip` for the third. The volume resumes
without the last write, which the third member, its only holder, discards when it returns. Not even
`Data loss` is printed then, unless that member had already stored the write's commit index.

Cause: `has_enough_witnesses` (src/change/reconcile.cc) accepts two fresh witnesses if the missing
member is skipped. `find_discarding_rollback` (src/wire/rollback.cc) compares only the commit index,
which the tail stores later than it acknowledges the write.
"""
import pytest

from disk_support import GATEWAYS, lose_power_afterwards, restore_stores, save_stores
from harness import CONFIG_NODES, HEAL_TIMEOUT, make_block, require_condition, wait_until
from metadata_support import require_server_count, wait_for_stamps
from volume_support import get_data_loss, read_first_character


@pytest.mark.open_bug("skipped")
@pytest.mark.parametrize("is_skipped", [True, False], ids=["skipped", "control"])
def test_write_survives_on_the_missing_member(cluster, is_skipped):
    cluster.run_command("volume", "create", "v", "--size", "4M")
    *old_members, current_member = cluster.get_chain("v")
    client = cluster.connect_client("v")
    client.write_data(make_block("A"), 0)
    wait_for_stamps(cluster)
    with lose_power_afterwards(cluster):
        save_stores(cluster, old_members)
        client.write_data(make_block("B"), 0)
    restore_stores(cluster, old_members)
    cluster.start(*CONFIG_NODES, *old_members, *GATEWAYS)
    advice = f"catena server skip {current_member}"
    require_condition(wait_until(lambda: advice in cluster.run_process("status").stdout,
                                 HEAL_TIMEOUT), f"status lacks {advice=}")
    if is_skipped:
        cluster.try_command("server", "skip", current_member)
    early_character = read_first_character(cluster, "v", timeout=5)

    cluster.start(current_member)
    require_server_count(cluster, 3)
    require_condition(cluster.wait_for_health(), "not healthy after the member has returned")
    final_character = read_first_character(cluster, "v")
    is_intact = early_character in ("B", None) and final_character == "B"
    is_reported = is_skipped and final_character == "A" and get_data_loss(cluster, "v")
    assert is_intact or is_reported, f"{early_character=} {final_character=}"
