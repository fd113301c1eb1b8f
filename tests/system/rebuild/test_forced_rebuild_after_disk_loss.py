"""A forced rebuild after one disk loss discards acknowledged writes without `--accept-loss`.

Promise: a volume that may have moved to a missing server waits for it.

What goes wrong: the latest chain is a survivor and its temporary member. The temporary member
loses its disk, and `config rebuild --force` misses the survivor. The volume continues from a
former member. The survivor returns with every write, and is emptied.

Cause: `may_have_moved` (src/config/chains/rebuild_blocker.cc) counts replaced disks only among
the members of the adopted chain. A blank server outside it may have been in a later chain too.
"""
import shutil

import pytest

from disk_support import GATEWAYS
from harness import CONFIG_NODES, make_block, require_condition, wait_until
from metadata_support import rebuild_metadata_store, replace_metadata_store, require_server_count
from volume_support import get_data_loss, read_first_character


@pytest.mark.open_bug("lost_disk")
@pytest.mark.parametrize("is_disk_lost", [True, False], ids=["lost_disk", "control"])
def test_volume_waits_for_the_missed_member(start_cluster, is_disk_lost):
    cluster = start_cluster(server_count=5, settings=["recovery.rebalance=false"])
    cluster.run_command("volume", "create", "v", "--size", "1M")
    client = cluster.connect_client("v")
    client.write_data(make_block("A"), 0)
    survivor, *former_members = cluster.get_chain("v")
    cluster.pause(*former_members)
    client.write_data(make_block("A"), 1)  # The paused members may still receive this one.
    client.write_data(make_block("B"), 0)
    client.close_connection()
    (temporary_member,) = set(cluster.get_chain("v")) - {survivor}

    cluster.kill(survivor, temporary_member, *CONFIG_NODES, *GATEWAYS)
    if is_disk_lost:
        shutil.rmtree(cluster.get_store_path(temporary_member).parent)
    cluster.resume(*former_members)
    replace_metadata_store(cluster, is_restored=False)
    cluster.start(temporary_member, *GATEWAYS)
    require_server_count(cluster, 4)
    print(rebuild_metadata_store(cluster, "--force"))
    early_character = read_first_character(cluster, "v")

    cluster.start(survivor)
    require_server_count(cluster, 5)
    wait_until(lambda: cluster.try_command("config", "rebuild"), 5)
    require_condition(cluster.wait_for_health(), "not healthy after the survivor has returned")
    final_character = read_first_character(cluster, "v")
    assert early_character in ("B", None) and final_character == "B", (
        f"{early_character=} {final_character=} data_loss={get_data_loss(cluster, 'v')!r}")
