"""The operator's commands against a running cluster."""

import contextlib
import os
import re
import stat
import time
from unittest.mock import ANY

import nbd
import pytest

from cluster import GIB, MIB, wait_until

pytestmark = pytest.mark.host_environment


def get_server(cluster, server_id):
    servers = cluster.run_json("server", "list")
    return next(server for server in servers if server["id"] == server_id)


def list_names(cluster, *options):
    return [volume["name"] for volume in cluster.run_json("volume", "list", *options)]


def test_volume_is_created_shown_changed_and_deleted(cluster):
    cluster.run("volume", "create", "disk", "--size", "1gb", "--iops-limit", 500)
    volume = cluster.run_json("volume", "show", "disk")
    assert (volume["name"], volume["size_bytes"], volume["iops_limit"]) == ("disk", GIB, 500)
    assert volume["epoch"] > 0
    assert [member["state"] for member in volume["chain"]] == ["full"] * 3
    assert " > ".join(cluster.get_chain("disk")) in cluster.run("volume", "show", "disk").stdout

    assert cluster.run_json("volume", "resize", "disk", "2G")["size_bytes"] == 2 * GIB
    assert cluster.run_json("volume", "resize", "disk", "--size", "3G")["size_bytes"] == 3 * GIB
    cluster.run_failing("volume", "resize", "disk", "1G")
    volume = cluster.run_json("volume", "update", "disk", "--read-only", "--bandwidth-limit", "9M")
    assert (volume["read_only"], volume["bandwidth_limit"], volume["iops_limit"]) == (
        True, 9 * MIB, 500)
    assert not cluster.run_json("volume", "update", "disk", "--read-write")["read_only"]

    with cluster.connect("disk"):
        wait_until(lambda: cluster.run_json("volume", "show", "disk")["attached_gateways"],
                   "the gateway reports its client")
        assert "--force" in cluster.run_failing("volume", "delete", "disk")
        cluster.run("volume", "delete", "disk", "--force")
    assert cluster.run_json("volume", "list") == []
    assert "disk" in cluster.run_failing("volume", "delete", "disk")


def test_listing_spans_several_pages(make_cluster):
    cluster = make_cluster(servers=3, capacity="512M")
    cluster.run("volume", "create", "v", "--size", "1M", "--count", 2001)
    expected = sorted(f"v{index}" for index in range(2001))
    assert list_names(cluster) == expected
    assert len(cluster.run("volume", "list").stdout.splitlines()) == 1 + len(expected)
    for count in ("0", "-1", "many"):
        assert count in cluster.run_failing("volume", "delete", "v", f"--count={count}")
    cluster.run("volume", "delete", "v", "--count", 2001)
    assert cluster.get_status()["volumes"]["total"] == 0


def test_quota_limits_the_sum_of_volume_sizes(cluster):
    cluster.run("tenant", "create", "acme", "--quota", "2G")
    assert "acme" in cluster.run_failing("tenant", "create", "acme")
    assert "acne" in cluster.run_failing("tenant", "update", "acne", "--quota", "1G")
    cluster.create_volume("first", "2G", "--tenant", "acme")
    cluster.create_volume("other", "1G")
    second = ("volume", "create", "second", "--size", "1G", "--tenant", "acme")
    assert "quota" in cluster.run_failing(*second)
    assert "quota" in cluster.run_failing("volume", "resize", "first", "3G")
    cluster.run("tenant", "update", "acme", "--quota", "3G")
    cluster.run(*second)

    assert list_names(cluster, "--tenant", "acme") == ["first", "second"]
    assert re.search(r"acme +2 +3 GiB +3 GiB", cluster.run("tenant", "list").stdout)
    assert "acme" in cluster.run_failing("tenant", "delete", "acme")


def test_key_file_is_private_and_never_overwritten_or_left_behind(cluster, work_directory):
    key_file, other_file = work_directory / "keys.psk", work_directory / "other.psk"
    cluster.run("tenant", "create", "acme")
    cluster.run("credential", "create", "alice", "--tenant", "acme", "--psk-file", key_file)
    key = key_file.read_text()
    assert re.fullmatch(r"alice:[0-9a-f]{64}\n", key)
    assert stat.S_IMODE(key_file.stat().st_mode) == 0o600

    cluster.run_failing("credential", "create", "bob", "--tenant", "acme", "--psk-file", key_file)
    cluster.run_failing("credential", "create", "alice", "--tenant", "acme", "--psk-file",
                        other_file)
    assert key_file.read_text() == key and not other_file.exists()
    assert cluster.run_json("credential", "list") == [
        {"identity": "alice", "tenant": "acme", "state": "active", "has_pre_shared_key": True,
         "creation_time": ANY, "client_count": 0, "gateways": [], "volumes": []}]
    cluster.run("credential", "revoke", "alice")
    assert cluster.run_json("credential", "list") == []


def test_recovery_setting_is_validated_changed_and_reset(cluster):
    key = "recovery.zone_bandwidth"
    configured = cluster.run_json("recovery", "settings")["settings"][key]
    assert "fast" in cluster.run_failing("recovery", "set", key, "fast")
    assert "recovery.speed" in cluster.run_failing("recovery", "set", "recovery.speed", "1")
    cluster.run("recovery", "set", key, "7M")
    assert cluster.get_status()["recovery"]["zone_bandwidth"] == 7 * MIB
    assert cluster.run_json("recovery", "reset", key)["settings"][key] == configured


def test_status_and_explain_follow_a_server_loss_with_paused_recovery(cluster):
    cluster.create_volume("disk")
    with cluster.connect("disk") as handle:
        handle.pwrite(b"x" * MIB, 0)
    assert "every volume has three copies" in cluster.run("status").stdout
    victim = cluster.get_chain("disk")[0]
    cluster.run("recovery", "pause")
    cluster.kill(victim)
    cluster.run("server", "remove", victim)
    assert get_server(cluster, victim)["mode"] == "removed"
    wait_until(lambda: "1 volume with two reachable copies" in cluster.run("status").stdout,
               "status shows the lost copy")
    assert "PAUSED" in cluster.run("status").stdout
    assert "0 of 1 volume healthy" in cluster.run_failing("status", "--wait", "--timeout", "1s")
    assert list_names(cluster, "--unhealthy") == ["disk"]
    wait_until(lambda: "paused" in cluster.run("volume", "explain", "disk").stdout,
               "explain names the pause")

    cluster.run("recovery", "resume")
    cluster.wait_until_healthy()
    assert victim not in cluster.get_chain("disk")


def test_maintenance_suppresses_the_replacement_of_a_stopped_server(make_cluster):
    cluster = make_cluster(servers=6, settings={"recovery.replace_delay": "200ms"})
    cluster.create_volume("disk")
    server = cluster.get_chain("disk")[0]
    cluster.run("server", "maintenance", server)
    cluster.kill(server)
    wait_until(lambda: get_server(cluster, server)["state"] == "unreachable", "the server is down")
    time.sleep(2)  # Ten times the delay of a replacement.
    assert cluster.get_status()["recovery"]["new_copies_started"] == 0
    assert "catena volume explain" in cluster.run("status").stdout
    assert "maintenance" in cluster.run("volume", "explain", "disk").stdout

    cluster.run("server", "maintenance", server, "off")
    cluster.wait_until_healthy()
    assert server not in cluster.get_chain("disk")


def test_full_cluster_refuses_new_volumes_and_its_reused_blocks_show_no_old_data(make_cluster):
    cluster = make_cluster(servers=3)
    cluster.create_volume("old", "1T")
    with cluster.connect("old") as handle, contextlib.suppress(nbd.Error):
        for offset in range(0, 64 * MIB, MIB // 4):
            handle.pwrite(os.urandom(MIB // 4), offset)
    wait_until(lambda: cluster.get_status()["space"]["lowest_free_fraction"] < 0.05
               and all(server["used_bytes"] > 62 * MIB
                       for server in cluster.run_json("server", "list")), "the servers are full")
    assert "reserve" in cluster.run_failing("volume", "create", "new", "--size", "1M")

    cluster.run("volume", "delete", "old", "--force")
    wait_until(lambda: cluster.get_status()["space"]["used_bytes"] == 0, "the space is free")
    cluster.create_volume("new", "1M")
    with cluster.connect("new") as handle:
        for offset in range(0, MIB, 4096):
            handle.pwrite(b"n" * 512, offset)
        assert handle.pread(MIB, 0) == (b"n" * 512 + bytes(3584)) * 256


def test_drain_waits_until_the_server_is_empty(make_cluster):
    cluster = make_cluster(servers=6)
    cluster.run("volume", "create", "v", "--size", "1M", "--count", 4)
    server = cluster.get_chain("v0")[0]
    assert cluster.run_json("server", "maintenance", server)["mode"] == "maintenance"
    assert cluster.run_json("server", "maintenance", server, "off")["mode"] == "active"
    assert cluster.run_json("server", "drain", server, "--wait")["replica_count"] == 0
    assert server not in cluster.get_chain("v0")
