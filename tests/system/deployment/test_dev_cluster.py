"""`catena dev`, `catena server add` and `catena fsck` on a local cluster."""

import ipaddress
import os
import shutil
import stat
import subprocess
import time
from pathlib import Path

import pytest

from cluster import MIB, Cluster, run_program, wait_until

pytestmark = pytest.mark.host_environment


def write_random_data(cluster, volume="data"):
    cluster.create_volume(volume)
    data = os.urandom(MIB)
    with cluster.connect(volume) as handle:
        handle.pwrite(data, 0)
    return data


def read_data(cluster, volume="data"):
    with cluster.connect(volume) as handle:
        return handle.pread(MIB, 0)


def test_up_runs_every_role_on_loopback_only(make_cluster):
    cluster = make_cluster(servers=6, gateways=2)
    nodes = cluster.ps()
    assert sorted(node["role"] for node in nodes) == (
        ["config"] * 3 + ["etcd"] * 3 + ["gateway"] * 2 + ["storage"] * 6)
    assert all(Path(node["data_directory"]).is_dir() for node in nodes)
    assert [node["rack"] for node in cluster.ps("storage")] == ["rack-1", "rack-2", "rack-3"] * 2

    sockets = run_program("ss", "--listening", "--tcp", "--numeric", "--processes").stdout
    for node in nodes:
        hosts = [line.split()[3].rsplit(":", 1)[0].strip("[]") for line in sockets.splitlines()
                 if f"pid={node['pid']}," in line]
        assert hosts and all(ipaddress.ip_address(host).is_loopback for host in hosts), node


def test_secrets_and_sockets_are_private(cluster):
    paths = [path for pattern in ("secrets.toml", "*.key", "*.token", "private-key.pem", "*.sock")
             for path in cluster.directory.rglob(pattern)]
    assert len(paths) == 1 + 8 + 4 + 4 + 1
    assert {stat.S_IMODE(path.stat().st_mode) for path in paths} == {0o600}


def test_down_and_up_keep_data_and_addresses(cluster):
    data = write_random_data(cluster)
    uri = cluster.get_nbd_uri("data")
    cluster.down()
    assert {node["pid"] for node in cluster.ps()} == {None}

    cluster.up()
    assert cluster.get_nbd_uri("data") == uri
    assert read_data(cluster) == data


def test_up_on_a_running_cluster_restarts_nothing(cluster):
    nodes = cluster.ps()
    cluster.up()
    assert cluster.ps() == nodes


def test_up_recovers_after_every_process_is_killed(cluster):
    data = write_random_data(cluster)
    cluster.kill()
    cluster.up()
    assert read_data(cluster) == data
    cluster.wait_until_healthy()


def test_server_starts_on_an_emptied_data_directory(cluster):
    data = write_random_data(cluster)
    server = cluster.get_chain("data")[0]
    cluster.kill(server)
    assert cluster.get_node(server)["pid"] is None
    shutil.rmtree(cluster.get_node(server)["data_directory"])
    assert read_data(cluster) == data

    cluster.start(server)
    cluster.wait_until_healthy()
    assert cluster.get_node(server)["pid"] is not None
    assert sorted(report["used_blocks"] for report in cluster.check_stores()) == [0, 256, 256, 256]


def test_clusters_run_side_by_side_in_unusual_directories(make_cluster):
    clusters = [make_cluster(servers=3, name=name) for name in ("x" * 200, "it's a, \"b\" é")]
    expected = [write_random_data(cluster) for cluster in clusters]
    assert [read_data(cluster) for cluster in clusters] == expected


def test_down_spares_a_process_that_reuses_a_pid(cluster):
    cluster.kill("storage-1")
    pid_file = cluster.directory / "pids" / "storage-1.pid"
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
        pid_file.write_text("\n".join([str(process.pid), *pid_file.read_text().split("\n")[1:]]))
        assert cluster.get_node("storage-1")["pid"] is None
        cluster.down()
        assert process.poll() is None


def test_down_in_a_copied_directory_spares_the_original(cluster, work_directory):
    copy = Cluster(work_directory / "copy")
    shutil.copytree(cluster.directory, copy.directory, ignore=shutil.ignore_patterns("data"))
    copy.down()
    assert None not in [node["pid"] for node in cluster.ps()]


def test_up_makes_stores_sparse_that_exceed_the_free_space(make_cluster, work_directory):
    capacity = shutil.disk_usage(work_directory).free // 5
    cluster = make_cluster(servers=3, capacity=f"{capacity // MIB}M")
    data = write_random_data(cluster)
    assert read_data(cluster) == data
    store = Path(cluster.get_node("storage-1")["data_directory"]) / "store"
    assert store.stat().st_blocks * 512 < capacity // 2


def test_set_reaches_the_config_service(make_cluster):
    cluster = make_cluster(servers=3, settings={"recovery.zone_bandwidth": "100 MB"})
    assert cluster.get_status()["recovery"]["zone_bandwidth"] == 100 * MIB


def test_added_server_takes_the_replicas_of_a_drained_one(make_cluster):
    cluster = make_cluster(servers=3)
    data = write_random_data(cluster)
    assert cluster.run("server", "add").stdout == "storage-4\n"
    assert cluster.get_node("storage-4")["rack"] == "rack-1"

    cluster.run("server", "drain", "storage-1")
    wait_until(lambda: "storage-1" not in cluster.get_chain("data"), "storage-1 is drained")
    cluster.wait_until_healthy()
    assert read_data(cluster) == data


@pytest.mark.smoke
def test_fsck_reports_equal_replicas_and_finds_a_damaged_block(make_cluster):
    cluster = make_cluster(servers=3)
    data = write_random_data(cluster)
    assert read_data(cluster) == data
    directory = Path(cluster.get_node("storage-1")["data_directory"])
    assert "in use" in cluster.run_failing("fsck", directory)

    reports = cluster.check_stores()
    assert [report["used_blocks"] for report in reports] == [256] * 3
    assert len({report["replicas"][0]["digest"] for report in reports}) == 1

    with open(directory / "store", "r+b") as store:
        offset = store.read().index(data[:4096])
        store.seek(offset)
        store.write(bytes([data[0] ^ 1]))
    assert "1 damaged," in cluster.run_failing("fsck", directory)


def test_start_waits_for_the_admin_api(cluster: Cluster) -> None:
    """The replica blocks on its token file after it has opened its first port."""
    cluster.kill("config-1")
    token_file = Path(cluster.get_node("config-1")["config_file"]).with_name("admin.token")
    token_file.unlink()
    os.mkfifo(token_file, 0o600)
    start_time = time.monotonic()
    cluster.start("config-1")
    assert time.monotonic() - start_time >= 3  # The timeout of `dev start`.
