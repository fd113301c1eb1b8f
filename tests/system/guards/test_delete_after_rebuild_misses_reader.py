"""After a rebuild, `volume delete` needs `--force` beside a reader on a gateway without a record.

Machines on two gateways read an image. The earlier reader's gateway is cut off from the config
service, which is rebuilt, and the later reader ends.
"""
import time

import pytest

from harness import CONFIG_NODES, require_condition
from metadata_support import rebuild_metadata_store, replace_metadata_store, require_server_count
from packet_filter import list_hosts, start_partition


@pytest.mark.parametrize("is_rebuilt", [True, False], ids=["rebuilt", "control"])
def test_deletion_is_refused_beside_a_cut_off_reader(cluster, is_rebuilt):
    cluster.run_command("volume", "create", "v", "--size", "1M")
    writer = cluster.start_vm("v", "gateway-1")
    writer.write_block("A")
    writer.quit_process()
    earlier_reader = cluster.start_vm("v", "gateway-2")
    later_reader = cluster.start_vm("v", "gateway-1")
    require_condition(earlier_reader.read_character() == later_reader.read_character() == "A",
                      "the readers lack the data")
    later_reader.quit_process()
    time.sleep(2)  # The record of gateway-2 is committed.
    start_partition(list_hosts(cluster, "gateway-2"), list_hosts(cluster, "config"))
    if is_rebuilt:
        replace_metadata_store(cluster, is_restored=False)
        require_server_count(cluster, 3)
        rebuild_metadata_store(cluster)
    else:
        cluster.kill(*CONFIG_NODES)
        cluster.start(*CONFIG_NODES)
        require_server_count(cluster, 3)
    time.sleep(15)  # A new leader waits for the gateways' first reports.
    require_condition(earlier_reader.read_character() == "A", "the reader does not work")
    is_deleted = cluster.try_command("volume", "delete", "v")
    time.sleep(1)
    assert not is_deleted, f"the reader now gets {earlier_reader.read_character(5)!r}"
