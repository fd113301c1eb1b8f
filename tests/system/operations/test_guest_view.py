"""`catena top`, `tenant usage`, and what status and `volume explain` say about guests."""

import nbd
import pytest

from cluster import GIB, MIB, wait_until
from guest_load import run_writer

pytestmark = pytest.mark.host_environment


def wait_for_cause(cluster, volume, kind):
    return wait_until(lambda: [cause for cause in cluster.run_json("volume", "explain", volume)[
        "causes"] if cause["kind"] == kind], f"explain gives a cause with kind={kind}")[0]


def test_top_shows_volumes_tenants_and_servers(cluster):
    cluster.run("tenant", "create", "acme")
    cluster.create_volume("limited", "1G", "--tenant", "acme", "--iops-limit", 20)
    cluster.create_volume("idle")
    with run_writer(cluster, "limited"):
        (entry,) = wait_until(lambda: [
            entry for entry in cluster.run_json("top")["entries"]
            if 15 <= entry["io"]["write_iops"] <= 25
            and entry["io"]["throttled_seconds_per_second"] > 0.5], "top shows the limited rate")
        assert (entry["name"], entry["owner"]) == ("limited", "acme")
        io = entry["io"]
        assert io["write_bandwidth"] == pytest.approx(4096 * io["write_iops"], 0.01)
        assert io["write_p99_seconds"] >= io["write_p50_seconds"] > 0.1

        def list_names(*arguments):
            return sorted(row["name"] for row in cluster.run_json("top", *arguments)["entries"])

        wait_until(lambda: list_names("tenants") == ["acme"], "top lists the tenant")
        wait_until(lambda: list_names("servers", "--sort", "latency")
                   == sorted(cluster.get_chain("limited")), "top lists the chain")
        assert list_names("--tenant", "default") == []
        wait_until(lambda: "limited" in cluster.run("top").stdout, "the table has the volume")
        assert "20 IOPS" in wait_for_cause(cluster, "limited", "limit")["reason"]
    wait_until(lambda: list_names() == [], "the load has ended")
    assert cluster.run_json("top")["zone"]["write_iops"] == 0
    assert "'speed'" in cluster.run_failing("top", "--sort", "speed")


def test_usage_counts_requests_and_space_across_a_change_of_leader(cluster):
    cluster.run("tenant", "create", "acme")
    cluster.create_volume("data", "2G", "--tenant", "acme")
    keys = ["provisioned_bytes", "used_bytes", "write_requests", "written_bytes", "read_requests"]

    def get_usage():
        return next(iter(cluster.run_json("tenant", "usage")), {})

    def wait_for_usage(*expected):
        wait_until(lambda: tuple(map(get_usage().get, keys)) == expected, f"usage is {expected}")

    with cluster.connect("data") as handle:
        for index in range(3):
            handle.pwrite(b"x" * MIB, index * MIB)
        handle.pread(4096, 0)
        wait_for_usage(2 * GIB, 3 * MIB, 3, 3 * MIB, 1)
        before = get_usage()
        cluster.kill(cluster.get_status()["config"]["leader"])
        wait_until(lambda: cluster.run("top", check=False).returncode == 0, "there is a leader")
        handle.pwrite(b"y" * MIB, 0)
        wait_for_usage(2 * GIB, 3 * MIB, 4, 4 * MIB, 1)
    after = get_usage()
    assert after["provisioned_gib_hours"] - before["provisioned_gib_hours"] == pytest.approx(
        2 * (after["time"] - before["time"]) / 3600)


def test_explain_names_a_busy_neighbor(make_cluster):
    cluster = make_cluster(servers=3)
    cluster.create_volume("quiet")
    cluster.create_volume("busy")
    with run_writer(cluster, "quiet", 1, "4k", "--rate_iops=10"), \
            run_writer(cluster, "busy", 8, "256k"):
        assert "volume busy of tenant default" in wait_for_cause(
            cluster, "quiet", "busy_neighbor")["reason"]
        assert "busy_neighbor" not in cluster.run("volume", "explain", "busy", "--json").stdout


def test_status_and_explain_report_enospc(make_cluster):
    cluster = make_cluster(servers=3)
    cluster.create_volume("data")
    with cluster.connect("data") as handle, pytest.raises(nbd.Error, match="ENOSPC"):
        for index in range(128):
            handle.pwrite(b"x" * MIB, index * MIB)
    assert wait_for_cause(cluster, "data", "guest_no_space")["nodes"] == ["gateway-1"]
    text = cluster.run("status").stdout
    assert "CRITICAL: data: 1 write" in text and "healthy" not in text
    assert "healthy" not in cluster.run("volume", "explain", "data").stdout


def test_explain_reports_a_fenced_writer(make_cluster):
    cluster = make_cluster(gateways=2)
    cluster.create_volume("data")
    with cluster.connect("data") as old_handle:
        old_handle.pwrite(bytes(4096), 0)
        cluster.run("volume", "attach", "data", "gateway-2")
        with pytest.raises(nbd.Error, match="EPERM"):
            old_handle.pwrite(bytes(4096), 0)
    assert wait_for_cause(cluster, "data", "guest_fenced")["nodes"] == ["gateway-1"]
