"""A node whose host was suspended answers no read from a lease that has expired meanwhile."""
import struct
import time

import nbd
import pytest
from clock_offset import restart_with_clock_offset
from harness import BLOCK_SIZE, CONFIG_NODES, IO_TIMEOUT, make_block, require_condition
from metadata_support import connect_admin_api
from packet_filter import end_partition, list_hosts, start_partition


def subtract_elapsed_time(offset_path, start_time):
    with open(offset_path, "r+b") as file:
        file.write(struct.pack("q", time.monotonic_ns() - start_time))


@pytest.mark.parametrize(
    "stopped_clocks", [[], [time.CLOCK_MONOTONIC], [time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME]],
    ids=["control_process_pause", "host_suspension", "hypervisor_pause"])
def test_removed_server_answers_no_read_after_suspension(start_cluster, tmp_path, stopped_clocks):
    """The tail and a gateway are suspended together, and resume before their network does."""
    cluster = start_cluster(settings=["lease_duration=5s"])
    cluster.run_command("volume", "create", "v", "--size", "4M")
    suspended_nodes = [cluster.get_chain("v")[-1], "gateway-1"]
    offset_path = restart_with_clock_offset(cluster, suspended_nodes, stopped_clocks, tmp_path)
    require_condition(cluster.get_chain("v")[-1] == suspended_nodes[0], "the tail has changed")
    suspended_hosts = list_hosts(cluster, *suspended_nodes)
    other_hosts = set(list_hosts(cluster, "")) - set(suspended_hosts)
    reader = cluster.connect_client("v", "gateway-1")
    writer = cluster.connect_client("v", "gateway-2")
    writer.write_data(make_block("o"), 0)
    require_condition(reader.read_data(0) == make_block("o"), "the first read failed")

    cluster.pause(*suspended_nodes)
    start_time = time.monotonic_ns()
    start_partition(suspended_hosts, other_hosts)
    writer.write_data(make_block("n"), 0)
    subtract_elapsed_time(offset_path, start_time)
    cluster.resume(*suspended_nodes)

    buffer = nbd.Buffer(BLOCK_SIZE)
    cookie = reader.handle.aio_pread(buffer, 0)
    is_answered = reader.wait_for_reply(cookie, 3)
    end_partition()
    require_condition(is_answered or reader.wait_for_reply(cookie, IO_TIMEOUT), "no read reply")
    assert buffer.to_bytearray()[:1] == b"n"


def test_deposed_leader_gives_no_current_answer_after_hypervisor_pause(cluster, tmp_path):
    replicas = [node for node in CONFIG_NODES if node.startswith("config")]
    cluster.environment["MIMALLOC_LARGE_OS_PAGES"] = "0"  # A replica then keeps LD_PRELOAD.
    offset_path = restart_with_clock_offset(cluster, replicas,
                                            [time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME], tmp_path)
    leader = cluster.run_json("status")["config"]["leader"]
    followers = set(replicas) - {leader}
    hosts = list_hosts(cluster, leader), list_hosts(cluster, *followers, "storage", "gateway")
    connection, headers = connect_admin_api(cluster, leader)
    cluster.exit_stack.callback(connection.close)
    connection.connect()

    cluster.pause(leader)
    start_time = time.monotonic_ns()
    start_partition(*hosts)
    cluster.run_command("volume", "create", "v", "--size", "4M")
    cluster.kill(*followers)  # They share the offset.
    connection.request("GET", "/v1/volumes/v", headers=headers)
    subtract_elapsed_time(offset_path, start_time)
    cluster.resume(leader)

    assert connection.getresponse().status in (307, 503)
