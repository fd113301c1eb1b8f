"""NVMe exports and their ownership, with a host that the test controls."""

import contextlib
import shutil
import struct
import subprocess

import nbd
import pytest

import raw_nvme
from admin_api import AdminApi
from cluster import CATENA, MIB, TIMEOUT_SECONDS, wait_until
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
    assert "no export to host 'b'" in cluster.run_failing("nvme", "delete", "v", "b")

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
    controller = Controller(export)
    controller.write(make_block("a"))
    controller.close()
    with cluster.connect("v", "gateway-2") as handle:
        cookie = handle.aio_pwrite(make_block("b"), 0)
        wait_until_held(cluster, "gateway-2")

        cluster.kill("gateway-1")
        shutil.rmtree(cluster.get_node("gateway-1")["data_directory"])
        cluster.start("gateway-1")
        # A gateway without its records reports that the owner has ended, so either client may win.
        controller = connect_when_served(export)
        with contextlib.suppress(NvmeError):
            controller.write(make_block("c"))
        with contextlib.suppress(nbd.Error):
            while not handle.aio_command_completed(cookie):
                handle.poll(-1)
