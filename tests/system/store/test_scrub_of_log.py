"""Bit flips in the logs of different servers, with scrubs in between, do not accumulate."""
import mmap
import struct
import time

import pytest

from harness import BLOCK_SIZE, make_block, require_condition


@pytest.mark.parametrize("area", ["data", "log"], ids=["control_data_area", "log"])
def test_flips_between_scrubs_survive_restart(start_cluster, area):
    cluster = start_cluster(capacity="16M",
                            settings=["max_poll_duration=0", "recovery.scrub_interval=2s"])
    cluster.run_command("volume", "create", "v", "--size", "16M")
    client = cluster.connect_client("v")
    client.write_data(make_block("m"), 0)
    client.write_blocks("a", 1, 20)
    servers = cluster.get_node_ids("storage")
    for server in servers:
        with open(cluster.get_store_path(server), "r+b") as file, \
                mmap.mmap(file.fileno(), 0) as store:
            log_blocks, log_start = struct.unpack_from("<Q48xQ", store, 64)
            first_group_offset = (1 + log_start % log_blocks) * BLOCK_SIZE
            store[store.find(make_block("m")) if area == "data" else first_group_offset + 20] ^= 1
        time.sleep(10)  # Five scrub intervals.
        require_condition(cluster.wait_for_health(), "not healthy")
    cluster.stop(*servers)
    cluster.run_process("dev", "start", "--dir", cluster.directory, *servers)
    data = client.read_data(0)
    print(cluster.explain_volume("v"))
    assert data == make_block("m")
