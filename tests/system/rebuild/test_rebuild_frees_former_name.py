"""After `config rebuild`, a reused name does not open the renamed volume on a cut-off gateway.

The rebuild forgets that the former name is reserved, so the gateway must learn of the renaming from
the chain.
"""
import subprocess
import time

import pytest

from harness import CONFIG_NODES, HEAL_TIMEOUT, make_block, require_condition, wait_until
from metadata_support import rebuild_metadata_store, replace_metadata_store, require_server_count
from packet_filter import list_hosts, start_partition
from volume_support import write_volume


@pytest.mark.parametrize("is_rebuilt", [True, False], ids=["rebuild", "control"])
def test_new_client_does_not_reach_the_renamed_volume(cluster, is_rebuilt):
    uri = cluster.create_volume("v", "1M")
    write_volume(cluster, "v", make_block("O"))
    require_condition(wait_until(
        lambda: not cluster.run_json("volume", "show", "v")["attached_gateways"], HEAL_TIMEOUT),
        "v is still attached")
    time.sleep(2)
    start_partition(list_hosts(cluster, "gateway-1"), list_hosts(cluster, "config"))
    cluster.run_command("volume", "rename", "v", "old")
    if is_rebuilt:
        replace_metadata_store(cluster, is_restored=False)
        rebuild_metadata_store(cluster)
    else:
        cluster.kill(*CONFIG_NODES)
        cluster.start(*CONFIG_NODES)
        require_server_count(cluster, 3)
    if not cluster.try_command("volume", "create", "v", "--size", "1M"):
        return

    command = f"write -P {ord('N')} 0 4k"
    subprocess.run(["timeout", "20", "qemu-io", "-f", "raw", "-c", command, uri])

    assert cluster.connect_client("old", "gateway-2").read_data(0)[:1] == b"O"
