"""The spread of copies over rows, racks and hosts, and what status says about it."""

import os
import re

import pytest

from cluster import KIB, Cluster, wait_until
from test_deployment import Deployment

pytestmark = pytest.mark.host_environment

VOLUME_COUNT = 30


def list_chain_domains(cluster, get_domain):
    """Returns the set of domains of each volume's members."""
    domains = {server["id"]: get_domain(server) for server in cluster.run_json("server", "list")}
    return [{domains[member["server"]] for member in volume["chain"]}
            for volume in cluster.run_json("volume", "list")]


def write_volumes(cluster, data):
    for index in range(VOLUME_COUNT):
        with cluster.connect(f"v{index}") as handle:
            handle.pwrite(data, 0)


def check_volumes(cluster, data):
    for index in range(VOLUME_COUNT):
        with cluster.connect(f"v{index}") as handle:
            assert handle.pread(len(data), 0) == data


@pytest.fixture
def one_rack(work_directory):
    """One rack, in which only the first host has storage servers so far."""
    deployment = Deployment(work_directory)
    for name, server_count in (("a", 4), ("b", 0), ("c", 0)):
        deployment.add_host(name, f"config = true\nservers = {server_count}")
        deployment.inventory = deployment.inventory.replace(f"rack-{name}", "rack-1")
    deployment.add_host("vm", "gateways = 1")
    deployment.apply_inventory()
    yield deployment
    for host_directory in work_directory.glob("machines/*"):
        deployment.run("host", "stop", "--force", "--dir", host_directory)
        print(Cluster(host_directory).read_logs())


@pytest.mark.parametrize("has_host_names", [True, False])
def test_copies_on_one_host_are_reported_and_move_to_new_hosts(one_rack, has_host_names):
    if not has_host_names:  # As in the files and the records of 0.1.0.
        for path in one_rack.directory.glob("hosts/a/storage-*/node.toml"):
            path.write_text(re.sub(r"(?m)^host = .*\n", "", path.read_text()))
    one_rack.start_new_cluster("a", "b", "c", "vm")
    one_rack.wait_for_servers(4)
    one_rack.run("volume", "create", "v", "--size", "1M", "--count", VOLUME_COUNT)
    data = os.urandom(64 * KIB)
    write_volumes(one_rack, data)
    assert one_rack.get_status()["survives"] == {"rows": 0, "racks": 0, "hosts": 0, "servers": 2}
    assert f"AT RISK: {VOLUME_COUNT} volumes with all reachable copies on one host" in (
        one_rack.run("status").stdout)

    one_rack.inventory = one_rack.inventory.replace("servers = 0", "servers = 1")
    one_rack.apply_inventory()
    one_rack.start_hosts("b", "c")
    wait_until(lambda: one_rack.get_status()["survives"]["hosts"] == 2, "the copies are spread")
    one_rack.wait_until_healthy()
    hosts = list_chain_domains(one_rack, lambda server: server["address"].rpartition(":")[0])
    assert [len(chain_hosts) for chain_hosts in hosts] == [3] * VOLUME_COUNT
    assert "the loss of any 2 hosts" in one_rack.run("status").stdout

    one_rack.run("host", "stop", "--force", "--dir", one_rack.root / "machines" / "a")
    check_volumes(one_rack, data)


def test_servers_with_two_addresses_or_files_of_0_1_0_are_on_one_host(one_rack):
    first, *others = sorted(one_rack.directory.glob("hosts/a/storage-*/node.toml"))
    # One server keeps a file of 0.1.0, which names no host, and two move to other addresses.
    for path, pattern, replacement in (
            (first, r"(?m)^host = .*\n", ""),
            (others[0], r"(?m)^(listen_address = .127\.\d+\.\d+)\.\d+", r"\1.201"),
            (others[1], r"(?m)^(listen_address = .127\.\d+\.\d+)\.\d+", r"\1.202")):
        text, replacement_count = re.subn(pattern, replacement, path.read_text())
        assert replacement_count == 1
        path.write_text(text)
    one_rack.start_new_cluster("a", "b", "c")
    one_rack.wait_for_servers(4)
    one_rack.run("volume", "create", "v", "--size", "1M", "--count", VOLUME_COUNT)
    status = one_rack.get_status()
    assert (status["survives"]["hosts"], status["volumes"]["on_one_host"]) == (0, VOLUME_COUNT)


def test_volumes_spread_over_new_rows_and_survive_the_loss_of_two(make_cluster):
    cluster = make_cluster(servers=8, racks=8)
    cluster.run("volume", "create", "v", "--size", "1M", "--count", VOLUME_COUNT)
    data = os.urandom(64 * KIB)
    write_volumes(cluster, data)
    assert cluster.get_status()["survives"] == {"rows": 0, "racks": 2, "hosts": 2, "servers": 2}

    cluster.down()
    cluster.up("--rows", 4)
    wait_until(lambda: cluster.get_status()["survives"]["rows"] == 2, "the copies are spread")
    cluster.wait_until_healthy()
    assert "the loss of any 2 rows" in cluster.run("status").stdout

    cluster.kill(*(node["id"] for node in cluster.ps("storage")
                   if node["row"] in ("row-1", "row-3")))
    check_volumes(cluster, data)
    write_volumes(cluster, os.urandom(4 * KIB))
    assert cluster.get_status()["volumes"]["temporary_members"] > 0
    rows = list_chain_domains(cluster, lambda server: server["row"])
    assert rows == [{"row-2", "row-4"}] * VOLUME_COUNT
    assert "no further loss" in cluster.run("status").stdout


def test_added_servers_join_a_row_and_contradictions_are_refused(make_cluster):
    cluster = make_cluster(servers=3)
    assert "missing key 'row'" in cluster.run_failing("server", "add", "--rack", "r", "--row", "x")
    assert "4 rows" in cluster.run_failing("dev", "up", "--dir", cluster.directory, "--rows", 4)
    cluster.up("--rows", 3)
    assert "rack-1" in cluster.run_failing("server", "add", "--rack", "rack-1", "--row", "row-2")
    assert "'row-9'" in cluster.run_failing("server", "add", "--row", "row-9")
    for options in (["--rack", "rack-2"], ["--row", "row-3"], ["--rack", "new", "--row", "east"]):
        cluster.run("server", "add", *options)
    added_servers = cluster.run_json("server", "list")[3:]
    assert [(server["row"], server["rack"]) for server in added_servers] == [
        ("row-2", "rack-2"), ("row-3", "rack-3"), ("east", "new")]


def test_status_names_a_guard_that_is_switched_off(cluster):
    assert cluster.get_status()["recovery"]["disabled_guards"] == []
    cluster.run("recovery", "set", "recovery.reflex", "true")
    assert cluster.get_status()["recovery"]["disabled_guards"] == ["recovery.reflex=true"]
    assert "catena recovery set recovery.reflex false" in cluster.run("status").stdout
