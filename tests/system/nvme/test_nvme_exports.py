"""NVMe exports and their ownership, with a host that the test controls."""

import contextlib
import json
import struct
import subprocess

import pytest

import raw_nvme
from admin_api import AdminApi
from cluster import CATENA, MIB, TIMEOUT_SECONDS, wait_until
from ownership_support import remove_gateway_state, wait_until_serving
from raw_nvme import Controller, NvmeError

pytestmark = pytest.mark.host_environment

BLOCK_SIZE = 4096


def make_block(character):
    return character.encode() * BLOCK_SIZE


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(gateways=2)
    cluster.create_volume("v", "16M")
    return cluster


def create_export(cluster, host, *options, gateway="gateway-1", volume="v"):
    return cluster.run_json("nvme", "create", volume, host, "--gateway", gateway, *options)


def connect_when_served(export):
    """Retries as a host does, while the gateway starts."""
    def try_connect():
        with contextlib.suppress(ConnectionError, NvmeError):
            return Controller(export)

    return wait_until(try_connect, "the gateway accepts a controller")


def get_failure_status(function, *arguments):
    with pytest.raises(NvmeError) as failure:
        function(*arguments)
    return failure.value.status


def wait_for_owner(cluster, expected_description):
    def get_description():
        return (cluster.run_json("volume", "show", "v")["owner"] or {}).get("description", "none")

    wait_until(lambda: get_description().startswith(expected_description),
               f"the owner is {expected_description}")


def wait_until_held(cluster, gateway):
    wait_until(lambda: cluster.get_metric(gateway, "gateway_held_clients") == 1, "a write is held")


def test_commands_and_api_manage_exports_and_refuse_bad_input(cluster):
    export = create_export(cluster, "host1", "--host-nqn", raw_nvme.HOST_NQN)
    assert create_export(cluster, "host1", "--host-nqn", raw_nvme.HOST_NQN) == export
    assert export["subsystem_nqn"] in export["connect_command"]
    assert "already exported" in cluster.run_failing("nvme", "create", "v", "host1")
    assert "invalid host name" in cluster.run_failing("nvme", "create", "v", "a b")
    assert "invalid host_nqn" in cluster.run_failing("nvme", "create", "v", "b", "--host-nqn", "x")
    assert "does not exist" in cluster.run_failing("nvme", "create", "w", "host1")
    error = cluster.run_failing("nvme", "delete", "v", "b")
    assert "no export to host 'b'" in error and "outcome unknown" not in error

    api = AdminApi(cluster)
    statuses = [api.send("PUT", f"/v1/volumes/v/nvme-exports/h{index}", {}).status
                for index in range(8)]
    assert statuses == [200] * 7 + [422]
    for index in [*range(7), 0]:
        assert api.send("DELETE", f"/v1/volumes/v/nvme-exports/h{index}").status == 200
    assert [entry["host"] for entry in cluster.run_json("nvme", "list")] == ["host1"]

    assert get_failure_status(Controller, export, "nqn.other") == raw_nvme.INVALID_HOST
    other_random_part = export["subsystem_nqn"][:-32] + "0" * 32
    for nqn in [other_random_part, "nqn.2014-08.org.nvmexpress.discovery"]:
        assert get_failure_status(Controller, {**export, "subsystem_nqn": nqn}) == (
            raw_nvme.INVALID_CONNECT_PARAMETER)
    controller = Controller(export)
    controller.write(make_block("a"))
    wait_for_owner(cluster, "NVMe export 1")
    assert "NVMe export 1" in cluster.run_failing("volume", "delete", "v")

    cluster.run("nvme", "delete", "v", "host1")
    with pytest.raises((ConnectionError, NvmeError)):
        controller.write(make_block("b"))
    with cluster.connect("v") as handle:
        assert handle.pread(BLOCK_SIZE, 0) == make_block("a")
    assert get_failure_status(Controller, export, raw_nvme.HOST_NQN) == (
        raw_nvme.INVALID_CONNECT_PARAMETER)
    wait_until(lambda: cluster.run("volume", "delete", "v", check=False).returncode == 0,
               "the volume has no client")


def test_export_owns_its_volume_until_it_is_deleted_even_without_its_gateway(cluster):
    export = create_export(cluster, "host1")
    Controller(export).write(make_block("a"))
    cluster.kill("gateway-1")
    remove_gateway_state(cluster)
    cluster.start("gateway-1")
    controller = connect_when_served(export)
    controller.write(make_block("b"))
    controller.close()

    successor = Controller(create_export(cluster, "host2", gateway="gateway-2"))
    successor.start_write(make_block("c"), BLOCK_SIZE)
    wait_until_held(cluster, "gateway-2")
    cluster.kill("gateway-1")
    wait_for_owner(cluster, "NVMe export 1")
    cluster.run("nvme", "delete", "v", "host1")
    successor.io_queue.receive_reply()
    assert successor.read(2 * BLOCK_SIZE) == make_block("b") + make_block("c")
    wait_for_owner(cluster, "NVMe export 2")


def test_deleted_export_cannot_write_through_a_gateway_that_has_not_learned_of_it(cluster):
    controller = Controller(create_export(cluster, "host1"))
    controller.write(make_block("a"))
    cluster.pause("gateway-1")
    controller.start_write(make_block("b"))
    cluster.run("nvme", "delete", "v", "host1")
    cluster.resume("gateway-1")
    with pytest.raises((ConnectionError, NvmeError)):
        controller.io_queue.receive_reply()
    with cluster.connect("v", "gateway-2") as handle:
        assert handle.pread(BLOCK_SIZE, 0) == make_block("a")


def test_handover_takes_the_volume_only_from_earlier_exports(cluster):
    first = Controller(create_export(cluster, "host1"))
    second = Controller(create_export(cluster, "host2", "--handover", gateway="gateway-2"))
    unrelated = Controller(create_export(cluster, "other", gateway="gateway-2"))
    third = Controller(create_export(cluster, "host3", "--handover"))
    for controller in [second, unrelated, third]:
        controller.read(BLOCK_SIZE)
    first.write(make_block("a"))
    assert get_failure_status(unrelated.write, make_block("x")) == raw_nvme.RESERVATION_CONFLICT
    # The source of the second migration writes for the first time after its target has connected.
    second.write(make_block("b"))
    assert get_failure_status(first.write, make_block("x")) == raw_nvme.RESERVATION_CONFLICT
    third.write(make_block("c"))
    assert get_failure_status(second.write, make_block("x")) == raw_nvme.RESERVATION_CONFLICT
    assert first.read(BLOCK_SIZE) == make_block("c")

    cluster.run("nvme", "delete", "v", "host3")
    with cluster.connect("v") as handle:
        fourth = Controller(create_export(cluster, "host4", "--handover"))
        fourth.read(BLOCK_SIZE)
        handle.pwrite(make_block("d"), 0)
        assert get_failure_status(fourth.write, make_block("x")) == raw_nvme.RESERVATION_CONFLICT


def test_writes_of_a_replaced_controller_never_follow_those_of_its_successor(cluster):
    """The old host keeps its sockets open, and more is unread than the gateway has memory for."""
    export = create_export(cluster, "host1")
    old = Controller(export)
    old.write(make_block("a"))
    cluster.run("volume", "update", "v", "--bandwidth-limit", "1M")
    old.io_queue.socket.settimeout(1)
    with contextlib.suppress(TimeoutError):
        for _ in range(100):
            old.start_write(b"o" * MIB)
    new = Controller(export)
    new.write(make_block("n"))
    cluster.run("volume", "update", "v", "--bandwidth-limit", "0")
    old.io_queue.socket.settimeout(TIMEOUT_SECONDS)
    with pytest.raises(ConnectionError):
        while True:
            old.io_queue.receive_reply()
    wait_until(lambda: cluster.get_metric("gateway-1", "gateway_request_memory_bytes") == 0,
               "no request is in progress")
    assert new.read(BLOCK_SIZE) == make_block("n")


def test_host_that_reads_no_reply_is_closed_when_an_nbd_client_needs_its_memory(cluster):
    controller = Controller(create_export(cluster, "host1"))
    for _ in range(100):
        controller.io_queue.start_command(raw_nvme.READ, *raw_nvme.encode_range(0, MIB),
                                          reply_size=MIB)

    def is_host_closed():
        assert handle.pread(16 * MIB, 0) == bytes(16 * MIB)
        assert cluster.get_metric("gateway-1", "gateway_request_memory_bytes") < 56 * MIB
        return cluster.get_metric("gateway-1", "gateway_stalled_connections_closed_total") == 1

    with cluster.connect("v") as handle:
        wait_until(is_host_closed, "the gateway has closed the host's queues")


def test_host_is_told_of_growth_and_of_the_read_only_flag(cluster):
    controller = Controller(create_export(cluster, "host1"))
    admin_queue = controller.admin_queue
    admin_queue.run_command(raw_nvme.SET_FEATURES, 0x0b, 1 << 8)

    def change_volume(*arguments):
        """Returns the namespace's size and read-only flag."""
        admin_queue.start_command(raw_nvme.REQUEST_EVENT)
        cluster.run("volume", *arguments)
        assert admin_queue.receive_reply().result == 0x040002
        log = admin_queue.run_command(raw_nvme.GET_LOG_PAGE, 1 << 16 | 4, reply_size=8).data
        assert struct.unpack("<II", log) == (1, 0)
        sector_count, is_read_only = struct.unpack_from("<Q91x?", controller.identify_namespace())
        return sector_count * raw_nvme.SECTOR_SIZE, is_read_only

    assert change_volume("resize", "v", "32M") == (32 * MIB, False)
    controller.write(make_block("a"), 31 * MIB)
    assert change_volume("update", "v", "--read-only") == (32 * MIB, True)
    assert get_failure_status(controller.write, make_block("b")) == raw_nvme.WRITE_PROTECTED
    assert controller.read(BLOCK_SIZE, 31 * MIB) == make_block("a")


def test_snapshot_export_is_read_only_and_never_leads_to_a_later_snapshot(cluster):
    writer = Controller(create_export(cluster, "host1"))
    writer.write(make_block("a"))
    assert "does not exist" in cluster.run_failing("nvme", "create", "v@s", "host1")
    assert "no snapshot after" in cluster.run_failing("nvme", "create", "v@", "host1")
    cluster.run("snapshot", "create", "v@s")
    writer.write(make_block("b"))
    export = create_export(cluster, "host1", volume="v@s")
    reader = Controller(export)
    assert reader.identify_namespace()[99] == 1
    assert get_failure_status(reader.write, make_block("x")) == raw_nvme.WRITE_PROTECTED
    assert reader.read(BLOCK_SIZE) == make_block("a")

    cluster.run("snapshot", "delete", "v@s")
    cluster.run("snapshot", "create", "v@s")
    assert get_failure_status(Controller, export) == raw_nvme.INVALID_CONNECT_PARAMETER
    assert "still exported" in cluster.run_failing("nvme", "create", "v@s", "host1")
    cluster.run("nvme", "delete", "v@s", "host1")
    with pytest.raises(ConnectionError):
        reader.admin_queue.receive_reply()
    assert Controller(create_export(cluster, "host1", volume="v@s")).read(BLOCK_SIZE) == (
        make_block("b"))
    writer.write(make_block("c"))


def test_bench_verifies_a_deep_queue_through_a_gateway_restart(cluster):
    uri = f"nvme://{cluster.get_node('gateway-1')['nvme_address']}"
    assert "limit of NVMe" in cluster.run_failing("bench", "v", "--uri", uri, "--sizes", "2M")

    def wait_for_traffic():
        wait_until(lambda: cluster.get_metric("gateway-1", "gateway_request_bytes_total") > 8 * MIB,
                   "the gateway has served requests")

    with subprocess.Popen(
            [CATENA, "bench", "v", "--uri", uri, "--depth", "200", "--duration", "10m", "--json",
             "--sizes", "512:20,4k:70,128k:9,1M:1", "--read-fraction", "0.4",
             "--trim-fraction", "0.05"],
            env=cluster.environment, stdout=subprocess.PIPE, text=True) as bench:
        try:
            wait_for_traffic()
            cluster.kill("gateway-1")
            cluster.start("gateway-1")
            wait_until_serving(cluster)
            wait_for_traffic()
        finally:
            bench.terminate()
        report = json.loads(bench.communicate(timeout=TIMEOUT_SECONDS)[0])
    assert bench.returncode == 0, report
    assert report["reconnects"] >= 1
    assert cluster.run_json("nvme", "list") == []


def test_limited_volume_offers_fewer_queues_and_smaller_transfers(cluster):
    cluster.run("volume", "update", "v", "--bandwidth-limit", "2M")
    admin_queue = Controller(create_export(cluster, "host1")).admin_queue
    assert admin_queue.run_command(raw_nvme.SET_FEATURES, 0x07, 3 << 16 | 3).result == 0
    identity = admin_queue.run_command(raw_nvme.IDENTIFY, 1, reply_size=4096).data
    assert 4096 << identity[77] == MIB // 8
