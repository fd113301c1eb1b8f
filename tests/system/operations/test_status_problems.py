"""Status names each problem with its cause and its action, and promises only what it can keep."""

import re
import shutil
import tomllib
from pathlib import Path

import pytest

from cluster import MIB, run_program, wait_until
from guest_load import run_writer

pytestmark = pytest.mark.host_environment


def wait_for_problem(cluster, kind, text=""):
    return wait_until(lambda: [problem for problem in cluster.get_status()["problems"]
                               if problem["kind"] == kind and text in problem["reason"]],
                      f"status has a problem with kind={kind} and {text!r}")[0]


def test_idle_volume_without_a_copy_names_its_servers_and_gets_no_deadline(cluster):
    cluster.create_volume("idle")
    first, second, third = sorted(cluster.get_chain("idle"))
    cluster.kill(first, second, third)
    problem = wait_for_problem(
        cluster, "volume_unavailable",
        f"{first} is unreachable, {second} is unreachable, {third} is unreachable")
    assert (problem["volume"], problem["nodes"]) == ("idle", [first, second, third])
    assert first in problem["action"] and problem["command"].startswith("systemctl start")
    assert problem["reason"] in cluster.run("volume", "explain", "idle").stdout
    status = cluster.get_status()
    assert status["summary"]["level"] == "critical" and status["recovery"]["heal_deadline"] is None
    assert status["space"]["free_bytes"] == 64 * MIB

    cluster.run("server", "remove", first)
    cluster.run("server", "remove", second)
    assert "last full copy of volume 'idle'" in cluster.run_failing("server", "remove", third)
    cluster.run("server", "remove", third, "--force")
    assert "salvage" in wait_for_problem(
        cluster, "volume_unavailable", f"{third} was removed")["warning"]


def test_failed_and_blank_disks_are_not_called_unreachable(make_cluster):
    cluster = make_cluster(servers=3)
    cluster.create_volume("data")
    cluster.run("recovery", "pause")
    cluster.kill("storage-1", "storage-2", "storage-3")
    shutil.rmtree(cluster.get_node("storage-1")["data_directory"])
    with open(Path(cluster.get_node("storage-2")["data_directory"]) / "store", "r+b") as store:
        store.truncate(4096)
    cluster.start("storage-1", "storage-2")
    assert wait_for_problem(cluster, "server_disk_blank")["nodes"] == ["storage-1"]
    assert wait_for_problem(cluster, "server_disk_failed")["nodes"] == ["storage-2"]
    assert wait_for_problem(cluster, "server_unreachable")["nodes"] == ["storage-3"]
    assert cluster.get_status()["servers"]["unreachable"] == 1
    assert {member["server"]: member["condition"]
            for member in cluster.run_json("volume", "show", "data")["chain"]} == {
        "storage-1": "disk_blank", "storage-2": "disk_failed", "storage-3": "unreachable"}


def test_left_to_copy_includes_the_copies_that_have_not_started(cluster):
    cluster.create_volume("v", "1G", "--count", 8)
    for index in range(8):
        with cluster.connect(f"v{index}") as handle:
            handle.pwrite(b"x" * MIB, 0)
    wait_until(lambda: all(volume["used_bytes"] == MIB
                           for volume in cluster.run_json("volume", "list")), "usage is reported")
    volume_count = sum("storage-2" in cluster.get_chain(f"v{index}") for index in range(8))
    cluster.kill("storage-2")
    wait_until(lambda: cluster.get_status()["recovery"]["remaining_bytes"] == volume_count * MIB,
               "every missing copy is counted")
    assert cluster.get_status()["recovery"]["new_copies_started"] == 0
    assert wait_for_problem(cluster, "server_unreachable")["volume_count"] == volume_count


def test_dead_gateway_is_critical_until_it_is_removed(cluster):
    cluster.create_volume("data", "1G", "--iops-limit", 50)
    with run_writer(cluster, "data"):
        wait_until(lambda: cluster.run_json("top")["entries"], "the gateway reports its guest")
        wait_until(lambda: "stop it first" in cluster.run_failing("gateway", "remove", "gateway-1"),
                   "the gateway is recorded")
        cluster.kill("gateway-1")
    assert wait_for_problem(cluster, "gateway_unreachable")["volumes"] == ["data"]
    assert "CRITICAL: gateway-1" in cluster.run("status").stdout

    leader = cluster.get_status()["config"]["leader"]
    cluster.kill(leader)
    cluster.start(leader)
    wait_for_problem(cluster, "gateway_unreachable", "gateway-1")
    cluster.run("gateway", "remove", "gateway-1")
    wait_until(lambda: cluster.get_status()["summary"]["level"] == "ok", "status is ok")


def test_expiring_authority_is_reported_and_renewed(cluster, work_directory):
    secrets_file, key_file = cluster.directory / "secrets.toml", work_directory / "key.pem"
    authority = tomllib.loads(secrets_file.read_text())["nbd_ca"]
    key_file.write_text(authority["private_key"])
    certificate = run_program("openssl", "x509", "-key", key_file, "-days", 10,
                              input=authority["certificate"]).stdout.strip()
    secrets_file.write_text(secrets_file.read_text().replace(
        *(re.sub("\n", r"\\n", text.strip()) for text in (authority["certificate"], certificate))))
    Path(cluster.get_node("gateway-1")["config_file"]).with_name("ca.pem").write_text(certificate)
    cluster.kill("gateway-1")
    cluster.start("gateway-1")
    assert wait_for_problem(cluster, "certificate_expiry", "in 10 days")["nodes"] == ["gateway-1"]

    cluster.kill("gateway-1")
    cluster.up()  # It writes the files as `catena init` does.
    wait_until(lambda: not cluster.get_status()["problems"], "the warning has ended")
