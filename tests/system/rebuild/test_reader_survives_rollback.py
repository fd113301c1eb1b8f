"""A volume does not resume without a write that a running client has read.

All members restart on copies of their disks from a config outage. The writer's gateway restarts,
but the reader's runs throughout.
"""
import pytest

from disk_support import restore_stores, save_stores
from harness import CONFIG_NODES, HELD_REQUEST_TIMEOUT, require_condition
from metadata_support import require_server_count, wait_for_stamps
from volume_support import get_data_loss


@pytest.mark.parametrize("is_own_write", [False, True], ids=["reader", "control"])
def test_client_never_reads_older_data(cluster, is_own_write):
    cluster.run_command("volume", "create", "v", "--size", "1M")
    chain = cluster.get_chain("v")
    writer = cluster.start_vm("v", "gateway-2" if is_own_write else "gateway-1")
    writer.write_block("A")
    reader = writer if is_own_write else cluster.start_vm("v", "gateway-2")
    require_condition(reader.read_character() == "A", "the reader lacks A")
    wait_for_stamps(cluster)
    cluster.kill(*CONFIG_NODES)
    save_stores(cluster, chain)
    writer.write_block("B")
    require_condition(reader.read_character() == "B", "the reader lacks B")

    cluster.kill(*chain, "gateway-1")
    if not is_own_write:
        writer.process.kill()
    restore_stores(cluster, chain)
    cluster.start(*CONFIG_NODES, *chain, "gateway-1")
    require_server_count(cluster, 3)
    character = reader.read_character(HELD_REQUEST_TIMEOUT)
    has_written = reader.try_write("C", HELD_REQUEST_TIMEOUT)
    assert character in ("B", None) and not has_written, (
        f"{character=} {has_written=} data_loss={get_data_loss(cluster, 'v')!r}")
