"""Bad input to the CLI gets one line that names the value, and harms nothing."""

import shutil
import socket
from pathlib import Path

import pytest

from cluster import CATENA, get_error_line, run_program

pytestmark = pytest.mark.host_environment


@pytest.mark.parametrize("arguments, expected", [
    (["--capacity", "8X"], "'8X'"),
    (["--capacity", "0"], "capacity"),
    (["--capacity", "1000T"], "capacity"),
    (["--servers", "2"], "--servers"),
    (["--servers", "-1"], "-1"),
    (["--servers", "1000000"], "1000000"),
    (["--racks", "0"], "--racks"),
    (["--set", "lease_duration"], "'lease_duration'"),
    (["--set", "no.such_key=1"], "'no.such_key'"),
    (["--set", "recovery.no_such_key=1"], "recovery.no_such_key"),
    (["--set", "recovery.replace_delay=soon"], "'soon'"),
    (["--no-such-option"], "'--no-such-option'"),
])
def test_up_refuses_bad_options_before_it_writes_anything(work_directory, arguments, expected):
    result = run_program(CATENA, "dev", "up", "--dir", work_directory, *arguments, check=False)
    assert expected in get_error_line(result)
    assert list(work_directory.iterdir()) == []


@pytest.mark.parametrize("arguments, expected", [
    ([], "subcommand"),
    (["volum", "list"], "'volum'"),
    (["volume", "lst"], "'lst'"),
    (["status"], "CATENA_CLUSTER"),
    (["status", "--cluster", "missing.toml"], "'missing.toml'"),
    (["--cluster", "missing.toml", "status"], "'missing.toml'"),
    (["status", "--cluster", "/dev/zero"], "exceeds the limit"),
    (["status", "--cluster", "two\nlines"], "'two\\nlines'"),
    (["dev", "ps", "--dir", "missing"], "'missing'"),
    (["dev", "up", "--dir", "/dev/null/cluster"], "'/dev/null/cluster'"),
    (["host", "start", "--dir", "."], "no nodes"),
    (["storage"], "--config"),
    (["fsck", "missing"], "missing"),
])
def test_command_without_a_cluster_names_the_cause(work_directory, arguments, expected):
    result = run_program(CATENA, *arguments, check=False, cwd=work_directory, env={})
    assert expected in get_error_line(result)


def test_bad_volume_and_node_arguments_change_nothing(cluster):
    cluster.create_volume("data", "1G")
    for arguments, expected in [
        (["volume", "create", "data", "--size", "2G"], "data"),
        (["volume", "create", "a/b", "--size", "1G"], "a/b"),
        (["volume", "create", "", "--size", "1G"], "name"),
        (["volume", "create", "other", "--size", "1Q"], "1Q"),
        (["volume", "create", "other", "--size", "0"], "0"),
        (["volume", "create", "other", "--size", "1P"], "size"),
        (["volume", "resize", "data", "--size", "512M"], "data"),
        (["volume", "show", "missing"], "missing"),
        (["volume", "delete", "missing"], "missing"),
        (["volume", "qemu-args", "missing"], "missing"),
        (["volume", "qemu-args", "data", "--gateway", "gateway-9"], "gateway-9"),
        (["server", "remove", "storage-99"], "storage-99"),
        (["server", "add", "--rack", "a/b"], "a/b"),
        (["dev", "start", "--dir", cluster.directory, "storage-99"], "storage-99"),
        (["dev", "up", "--dir", cluster.directory, "--capacity", "128M"], "128M"),
        (["gateway", "--config", cluster.get_node("storage-1")["config_file"]], "storage-1"),
    ]:
        assert expected in cluster.run_failing(*arguments), arguments
    volumes = cluster.run_json("volume", "list")
    assert [(volume["name"], volume["size_bytes"]) for volume in volumes] == [("data", 1 << 30)]
    assert len(cluster.ps("storage")) == 4


@pytest.mark.parametrize("node_id", ["storage-1", "gateway-1", "config-1"])
def test_port_in_use_is_refused(cluster, node_id):
    node = cluster.get_node(node_id)
    host, port = node["address"].split(":")
    cluster.stop(node_id)
    with socket.create_server((host, int(port))):
        for arguments in (["dev", "start", "--dir", cluster.directory, node_id],
                          [node["role"], "--config", node["config_file"]]):
            error = cluster.run_failing(*arguments)
            assert node["address"] in error and "in use" in error
    cluster.start(node_id)


def test_data_directory_in_use_is_refused(cluster):
    nodes = cluster.ps()
    for node in {node["role"]: node for node in nodes}.values():
        error = cluster.run_failing(node["role"], "--config", node["config_file"])
        assert f"'{node['data_directory']}' is in use" in error
    assert cluster.ps() == nodes


def test_data_of_another_cluster_is_refused_and_kept(make_cluster):
    cluster, other_cluster = make_cluster(servers=3), make_cluster(servers=3)
    other_cluster.kill()
    cluster.kill("storage-1")
    directory = Path(cluster.get_node("storage-1")["data_directory"])
    shutil.rmtree(directory)
    Path(other_cluster.get_node("storage-1")["data_directory"]).rename(directory)
    store = (directory / "store").read_bytes()

    start = ["dev", "start", "--dir", cluster.directory, "storage-1"]
    assert "belongs to storage-1 of cluster" in cluster.run_failing(*start)
    (directory / "owner").unlink()
    assert "cluster" in cluster.run_failing(*start).split("exited:")[1]
    assert (directory / "store").read_bytes() == store
