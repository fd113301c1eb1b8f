"""A head that crashes while it activates a chain change must keep its replica, or one disk loss
then loses data."""
import os
import shutil
import signal
import time

import pytest
from harness import make_block, require_condition, wait_until
from packet_filter import set_filter_rules

BLOCK_COUNT = 1024
# Passes PROBE, SEAL and PREPARE, but neither ACTIVATE nor the status that reports the decision.
MAX_PACKET_LENGTH = int(os.environ.get("MAX_PACKET_LENGTH", 260))
SERVERS = [f"storage-{index}" for index in range(1, 5)]


def get_member_states(cluster):
    return {member["server"]: member["state"]
            for member in cluster.run_json("volume", "show", "v")["chain"]}


@pytest.mark.parametrize("interrupts_activation", [False, True], ids=["control", "interrupted"])
def test_single_disk_loss_keeps_writes(start_cluster, interrupts_activation):
    cluster = start_cluster(server_count=4, settings=["recovery.server_bandwidth=64K"])
    cluster.run_command("volume", "create", "v", "--size", "8M")
    client = cluster.connect_client("v")
    client.write_data(make_block("a"), 0)
    head, middle, tail = cluster.get_chain("v")
    cluster.kill(tail)
    client.write_data(make_block("b") * BLOCK_COUNT, 0)  # Acknowledged on head and middle.
    cluster.start(tail)
    require_condition(wait_until(lambda: tail in get_member_states(cluster), 30), "no rejoin")
    time.sleep(3)

    if interrupts_activation:
        host = cluster.get_node(head)["host"]
        set_filter_rules(f"ip saddr {host} meta length {MAX_PACKET_LENGTH}-1000 drop")
    cluster.run_command("server", "drain", middle)
    time.sleep(1)
    # Otherwise the others can drop the server that is killed first.
    for process_id in [cluster.get_node(server)["pid"] for server in SERVERS]:
        os.kill(process_id, signal.SIGSTOP)
    cluster.kill(*SERVERS)  # A power loss, from which the head returns last.
    set_filter_rules()
    cluster.run_command("server", "add", middle)
    cluster.start(*(server for server in SERVERS if server != head))
    cookie = client.start_write(make_block("c"), BLOCK_COUNT)

    def confirm_until_written():
        cluster.try_command("volume", "confirm", "v", middle)  # Continues without the head.
        return client.wait_for_reply(cookie, 1)

    require_condition(wait_until(confirm_until_written, 30),
                      f"no reply without the head:\n{cluster.explain_volume('v')}")
    cluster.start(head)
    require_condition(wait_until(lambda: head in get_member_states(cluster), 30), "no rejoin")
    head_log = open(cluster.get_node(head)["log_file"]).read()

    cluster.kill(middle)  # The only disk that is ever lost.
    shutil.rmtree(cluster.get_store_path(middle).parent)
    cluster.start(middle)
    cluster.run_command("recovery", "set", "recovery.server_bandwidth", "100M")
    is_healthy = cluster.wait_for_health(30)
    assert is_healthy and client.read_data(0, BLOCK_COUNT) == make_block("b") * BLOCK_COUNT, (
        cluster.explain_volume("v") + cluster.run_process("volume", "salvage", "v").stdout +
        "".join(line for line in head_log.splitlines() if "emptied" in line))
